package io.cinder.coordinator.consensus;

/// Sizes of the replicated log.
///
/// @param snapshotEntryCount a member takes a snapshot after this many entries
/// @param snapshotLogBytes or once its log has this size
/// @param preallocationBytes the step by which the log file grows
/// @param transferChunkBytes the payload of one message that carries entries or a checkpoint
public record ConsensusConfig(
        int snapshotEntryCount, int snapshotLogBytes, int preallocationBytes, int transferChunkBytes) {
    /// The log since the last snapshot stays on the heap and is replayed at start; 20,000 entries are at least 15 s
    /// at the design rate. Writing 256 KiB of zeros adds about a millisecond to one sync in several hundred. A
    /// chunk of 1 MiB takes under a tenth of the heartbeat period at 1 Gbit/s.
    public static final ConsensusConfig DEFAULT = new ConsensusConfig(20_000, 32 << 20, 256 << 10, 1 << 20);

    /// A snapshot delays commits by about 150 ms. At 20,000 pushes a second, 128 MiB make that 0.4% of the time, and
    /// take a start about 15 s to replay.
    private static final int MAX_SNAPSHOT_LOG_BYTES = 128 << 20;

    /// Returns the default sizes, with a log of up to 1/16 of the heap. A member holds up to two such logs.
    public static ConsensusConfig forHeap(long heapBytes) {
        return new ConsensusConfig(
                DEFAULT.snapshotEntryCount,
                Math.clamp(heapBytes / 16, DEFAULT.snapshotLogBytes, MAX_SNAPSHOT_LOG_BYTES),
                DEFAULT.preallocationBytes,
                DEFAULT.transferChunkBytes);
    }
}
