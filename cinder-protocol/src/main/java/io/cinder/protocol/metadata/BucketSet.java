package io.cinder.protocol.metadata;

import java.util.List;

/// Tablets that hold rewritten rows of a partition, one tablet for each bucket of the hash key.
///
/// Loads write only to the partition's own *load tablets*, whose versions define every snapshot, view gap and removal.
/// A rewrite changes none of these, but only where the rows of a version are stored. At every log index:
///
/// > Each version of a load tablet is in at most one [RewrittenRange] of its partition, and those versions are the
/// > tablet's first ones. The rows of such a version are in that range's set, each in the tablet of its bucket, with
/// > the shifted version and the transaction of their load. The rows of all other versions are in the load tablet.
///
/// [StoredVersions] applies that mapping for readers.
///
/// @param tablets by bucket; all have the same versions
/// @param ranges in the order of their commits
public record BucketSet(List<TabletDescriptor> tablets, List<RewrittenRange> ranges) {
    public long getVersion() {
        return ranges.isEmpty() ? 0 : ranges.getLast().getEndVersion();
    }
}
