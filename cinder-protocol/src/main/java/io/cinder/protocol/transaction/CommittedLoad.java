package io.cinder.protocol.transaction;

import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;

/// What the coordinator remembers of a committed label for as long as its table exists.
///
/// @param dataRemoved the table was truncated, or lost or replaced a partition, after `commitIndex`
public record CommittedLoad(
        TransactionId transactionId,
        TableId tableId,
        Fingerprint fingerprint,
        long commitIndex,
        long rowCount,
        boolean dataRemoved) {}
