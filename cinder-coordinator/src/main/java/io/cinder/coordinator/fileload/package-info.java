/// File load jobs: their replicated state, and the leader's scheduling of their tasks.
///
/// A job has three steps:
///
/// - Splits. Uncompressed text is cut into byte ranges and Parquet into row groups, and small files are grouped. A
///   task encodes its split, and stages the *pieces* on its own node and on one other.
/// - Merge. One replica of each tablet merges its pieces, and the others copy the result; see [StripeSpread].
/// - Commit, once each tablet has a majority and the tablets' rows add up to the splits' rows.
///
/// The running tasks of a node are repeated if it fails or pauses for 4 s, and all running tasks if the leader fails.
/// If both nodes that hold a split's pieces restart or die, that split and the merge step are repeated.
@NullMarked
package io.cinder.coordinator.fileload;

import org.jspecify.annotations.NullMarked;
