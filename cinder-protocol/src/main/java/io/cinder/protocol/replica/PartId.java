package io.cinder.protocol.replica;

import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;

/// Identifies one tablet's part of a load.
public record PartId(TransactionId transactionId, TabletId tabletId) {}
