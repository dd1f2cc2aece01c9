package io.cinder.protocol.replica;

import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import org.jspecify.annotations.Nullable;

/// Identifies one tablet's part of a load.
public record PartId(TransactionId transactionId, TabletId tabletId) {
    // The generated methods make two megamorphic calls each, and a push looks up a part six times per replica.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartId part
                && transactionId.value() == part.transactionId.value()
                && tabletId.value() == part.tabletId.value();
    }

    @Override
    public int hashCode() {
        return Long.hashCode(transactionId.value() * 0x9E37_79B9_7F4A_7C15L + tabletId.value());
    }
}
