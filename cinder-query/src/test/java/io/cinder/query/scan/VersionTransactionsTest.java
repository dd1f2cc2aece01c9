package io.cinder.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TransactionId;
import io.cinder.storage.segment.SegmentVersion;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VersionTransactionsTest {
    @Test
    void mapsVersionsWithEqualLowBits() {
        var transactions = new VersionTransactions(LongStream.of(1, 2, 1025, 2049)
                .mapToObj(version -> new SegmentVersion(version, new TransactionId(10_000 - version), 1))
                .toList());
        long[] values = {1025, 1, 2049, 2, 1025, 1025, 7};

        transactions.replaceVersions(values, 6);

        assertThat(values).containsExactly(8975, 9999, 7951, 9998, 8975, 8975, 7);
    }
}
