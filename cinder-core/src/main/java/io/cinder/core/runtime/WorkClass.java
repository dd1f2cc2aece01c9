package io.cinder.core.runtime;

/// Selects the threads for work that leaves the event loop, so that one class never queues behind another.
public enum WorkClass {
    /// Appends and fsyncs on which a commit waits.
    LOG_IO,
    /// Parsing, sorting and encoding of pushes and event log batches.
    LOAD,
    /// The same for large pushes while others like them wait for admission. It yields to all but `BULK`.
    BACKLOG,
    /// Like `LOAD`, for tasks that use a disk, and so hang with it.
    DISK_LOAD,
    /// Like `BACKLOG`, for such tasks.
    DISK_BACKLOG,
    /// Short scans, and the repair reads on which a query waits.
    QUERY,
    /// The scans of materialized views. They wait for the locks of their buffers, which must not stop other scans.
    VIEW_QUERY,
    /// Long scans of tables. They have the priority of `BULK`, but no limit.
    LONG_QUERY,
    /// The merges for which loads may come to wait, scrub and checkpoints.
    BACKGROUND,
    /// The short steps that copy segments between nodes, or flush a view. Behind a merge, they would exceed their
    /// timeouts.
    COPY,
    /// Adding deltas to the totals of materialized views, and their urgent flushes. Memory fills if it falls
    /// behind.
    VIEW,
    /// The work that keeps loads into key tables flowing: lookups in their indexes, many of which may wait for the
    /// disk, and short merges.
    KEY_INDEX,

    /// Work for which no request waits: file loads, rewrites, backups and large merges. It has the lowest priority, and
    /// shares one limit of CPU time (see [Workers#paceBulkTask]).
    BULK,
    /// Reads and writes of file loads that do no work per row. Tasks of other nodes wait for them.
    BULK_IO,

    /// Requests to the object stores that hold old rows. They mostly wait, and hang during an outage.
    REMOTE_IO
}
