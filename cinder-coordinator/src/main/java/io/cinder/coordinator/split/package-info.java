/// Splits, which double the buckets of a key table without partitions. Bucket `i` of `n` becomes the buckets `i` and
/// `i + n`; see [io.cinder.core.schema.KeyBucket].
///
/// 1. [SplitPlanner] finds that the tablets have grown, and the *start* gives each a new tablet, its *target*.
/// 2. A load that begins afterwards writes the same segments to a tablet and its target, and needs a majority of both.
///    The target's replicas pull all other versions from its source, as repair does. Nothing reads a target yet.
/// 3. The *end* waits for the transactions from before the start, for file loads, and for a majority of each target.
///    From then on, loads and queries use both buckets. Each tablet hides the rows of the other, and its merges move
///    them to its history.
///
/// > Until the end, a target has the versions of its source, with the same rows. At the end, a majority of its
/// > replicas holds them. No later commit lacks a part for a bucket of its rows.
///
/// So both tablets have the whole history of their keys, and reverts, earlier snapshots and repair need no rule of
/// their own. No step blocks or aborts a load, except for a short push whose layout is older than the whole split.
@NullMarked
package io.cinder.coordinator.split;

import org.jspecify.annotations.NullMarked;
