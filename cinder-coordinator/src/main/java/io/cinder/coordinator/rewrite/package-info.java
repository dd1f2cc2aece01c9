/// The rewrite of finished partitions by bucket, whose invariant is that of [io.cinder.protocol.metadata.BucketSet].
///
/// 1. [FinishedPartitions] finds a partition that has stopped growing, and [RewriteJob] gives it a bucket set.
/// 2. One replica of each load tablet merges a range of its versions, divides the rows by bucket, and prepares them on
///    the set's tablets in a transaction of its own. Loads continue to add later versions meanwhile.
/// 3. Each of these tasks commits by itself. Segments contain their versions, so the leader fixes the order of the
///    commits when it plans the tasks. Only the commit check in [RewriteCommands] is needed for correctness, and a new
///    leader plans again.
/// 4. Later, [DiscardPlanner] lets the load tablet delete its rows of the range.
@NullMarked
package io.cinder.coordinator.rewrite;

import org.jspecify.annotations.NullMarked;
