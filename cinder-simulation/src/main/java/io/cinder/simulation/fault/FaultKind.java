package io.cinder.simulation.fault;

/// The faults of a run. Each seed enables a random subset, so that rare combinations get long runs of their own.
enum FaultKind {
    MESSAGE_LOSS,
    MESSAGE_DUPLICATION,
    MESSAGE_DELAY,
    /// Copies of some frames arrive seconds later, possibly at a later run of their destination.
    LATE_DUPLICATES,
    SLOW_PROCESS,
    ONE_WAY_PARTITION,
    PARTITION,
    PAUSE,
    KILL,
    POWER_LOSS,
    CRASH_DURING_WRITE,
    CLUSTER_POWER_LOSS,
    /// All machines lose power, and the node that has been the first to acknowledge loses its disk too.
    FASTEST_DISK_LOSS,
    OLD_DISK,
    EMPTY_DISK,
    FULL_DISK,
    DISK_ERRORS,
    BIT_FLIP,
    /// A node is emptied, and rebalancing fills it again after the cancellation, as it does an added node.
    DECOMMISSION,

    /// The segment log hangs, alone or with all background work, while heartbeats continue.
    STALLED_DISK,
    /// Each sync takes long. On a coordinator, it blocks the event loop.
    SLOW_DISK,
    CLOCK_JUMP,
    LEADERSHIP_TRANSFER,
    /// A coordinator is dropped from the group, and added again.
    MEMBER_CHANGE
}
