/// The record of what clients sent and received during faults, and its checks against each promise. The checks use
/// nothing but that record.
///
/// A timeout or a retryable error counts as unknown: that request may commit at any later time. Reads may fail during
/// faults. These are violations:
///
/// - `ATOMIC`: a read shows part of a batch.
/// - `ONCE`: a batch has too many rows; a label has two successes, transactions or payloads; or a duplicate or
///   conflict answer is untrue.
/// - `DURABLE`: a final read lacks a batch that was acknowledged or seen.
/// - `VISIBLE`: a read or label state omits a batch that was acknowledged or seen before it started.
/// - `NO_GAP`: a read lacks a batch that any read showed at the same or an earlier snapshot.
/// - `OFFSETS`: a read does not show a Kafka partition exactly up to its stored offset.
/// - `CORRECTED`: a read of the correcting client differs from the result of its steps up to that snapshot.
/// - `NO_STALL`: no load or no query succeeds during a fault that leaves a majority; a process exits by itself; the
///   cluster does not recover; or a final read fails.
/// - `EXACT`: a batch's values differ; a truncated, invalid or refused request is acknowledged or visible; or a valid
///   one is rejected.
@NullMarked
package io.cinder.bench.history;

import org.jspecify.annotations.NullMarked;
