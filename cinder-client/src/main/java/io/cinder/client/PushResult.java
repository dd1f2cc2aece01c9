package io.cinder.client;

/// Confirms that a label is committed, durable and visible.
///
/// @param duplicate an earlier request, or an earlier attempt of this one, committed the same payload
/// @param dataRemoved since that commit, the table was truncated or had a partition dropped or overwritten
public record PushResult(
        String label,
        long transactionId,
        long loadedRowCount,
        long rejectedRowCount,
        boolean duplicate,
        boolean dataRemoved) {}
