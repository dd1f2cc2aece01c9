package io.cinder.core.memory;

/// The division of a process's memory, in percent of the [usable heap][MemoryPolicy#getUsableBytes].
///
/// A share can always get its guarantee. Up to its limit, it competes with the others for the part of the budget that
/// is guaranteed to none.
public enum MemoryShare {
    /// Pushes and Kafka batches on their loader: input, workspaces, and segments until the last replica has answered.
    LOAD(20, 35),
    /// Prepared parts on their replica, until they are in its log.
    LOG_QUEUE(3, 12),
    FILE_LOAD(3, 20),

    /// The inputs of running merges, with their copies.
    COMPACTION(6, 24),
    /// Queries that the node has received, and scans that it runs for any node.
    QUERY(8, 33),
    /// Statement text, with its tokens and syntax trees.
    STATEMENT(2, 22),
    /// The headers and socket buffers of HTTP and MySQL clients.
    CONNECTION(3, 10),
    /// Frames that are being sent to other processes, or received from them.
    TRANSPORT(2, 12),
    /// The deltas, totals and top groups of materialized views. They keep within the limit by themselves, and so
    /// are charged even if other shares have borrowed all free memory.
    VIEW_BUFFER(0, 15),
    /// The newest log files.
    LOG_CACHE(8, 8),
    /// The delete vectors and the cached key indexes of key tables.
    KEY_TABLES(0, 16),

    /// Segment footers. Usage above the guarantee needs a [MemoryPool.Reclaimer].
    FOOTER_CACHE(3, 8),
    /// Column chunks. Usage above the guarantee needs a [MemoryPool.Reclaimer].
    CHUNK_CACHE(2, 13);

    final int guaranteedPercent;
    final int limitPercent;

    MemoryShare(int guaranteedPercent, int limitPercent) {
        this.guaranteedPercent = guaranteedPercent;
        this.limitPercent = limitPercent;
    }

    /// Returns whether an idle process may hold memory of this share.
    public boolean isCache() {
        return this == VIEW_BUFFER
                || this == LOG_CACHE
                || this == KEY_TABLES
                || this == FOOTER_CACHE
                || this == CHUNK_CACHE;
    }
}
