package io.cinder.bench.workload;

import java.util.Locale;

/// The text format of generated batches.
public enum BodyFormat {
    CSV(670),
    JSON(1_820);

    private final int meanReceiptBytes;

    BodyFormat(int meanReceiptBytes) {
        this.meanReceiptBytes = meanReceiptBytes;
    }

    /// Returns the value of the `format` option.
    public String getOptionValue() {
        return name().toLowerCase(Locale.ROOT);
    }

    int getMeanReceiptBytes() {
        return meanReceiptBytes;
    }
}
