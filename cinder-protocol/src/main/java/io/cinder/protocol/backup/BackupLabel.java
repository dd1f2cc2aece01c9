package io.cinder.protocol.backup;

import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;

/// A committed label in a backup.
///
/// @param hash of one of the manifest's `labelDatabaseIds` and the label
/// @param transactionId as [RestoredTransactionIds] maps it
public record BackupLabel(
        byte[] hash,
        TableId tableId,
        TransactionId transactionId,
        Fingerprint fingerprint,
        long rowCount,
        boolean dataRemoved) {}
