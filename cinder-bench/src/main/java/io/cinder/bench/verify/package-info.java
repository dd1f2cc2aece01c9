/// `cinder verify`: clients and faults on real processes, recorded as a history.
///
/// Each row holds its batch's ID and a random value, so the row count and the sum per batch show which batches are
/// visible and whether each is whole. Batches alternate between a table with shared tablets and one with a tablet per
/// bucket. Each node has two writers, and readers for each replica number, for any replica and for label states. After
/// the last recovery, final reads fetch all batches from every node and replica number.
@NullMarked
package io.cinder.bench.verify;

import org.jspecify.annotations.NullMarked;
