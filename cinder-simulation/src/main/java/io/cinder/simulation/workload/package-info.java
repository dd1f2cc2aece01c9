/// The simulated clients, and the model against which their answers are checked.
///
/// Gateways retry blindly on any node, repeat old batches, send two payloads under one label, stall, and truncate
/// bodies. An administrator truncates and replaces tables, and changes partitions and columns. Some seeds add
/// two-phase loads, file loads, a Kafka load, corrections or catalog changes. The checks are:
///
/// - `ATOMIC`: a read has all rows of a payload or none, apart from removed partitions, and a truncated body never
///   loads.
/// - `ONCE`: no row appears twice or returns after a truncation, and one attempt and one payload per label succeed.
/// - `DURABLE_AND_VISIBLE`: a read has every payload that was confirmed or seen before it began.
/// - `NO_GAP`: version V of a tablet has the rows of exactly V loads, and the same rows on every replica.
/// - `OFFSETS`: a read has a prefix of each Kafka partition that ends between the stored offsets before and after it.
/// - `EXACT`: every value is the one that was sent, and skipped records are counted exactly.
/// - `CORRECTED`: a read equals the state after one step of the correcting client, and so does a later read of that
///   snapshot. After a final purge, replicas store only the remaining rows.
/// - `TRUE_ANSWER`: a payload is not committed if all of its attempts reported a definite failure.
@NullMarked
package io.cinder.simulation.workload;

import org.jspecify.annotations.NullMarked;
