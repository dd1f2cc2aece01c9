/// Key tables: which row of a key a snapshot sees, and the compaction that removes the others.
///
/// **The rule.** A key's row at a snapshot is its highest by [RowRank], among the snapshot's loads that are not
/// reverted. A winning tombstone means no row. [KeyView] applies it for scans, merges, backups and purges.
///
/// A view needs nothing but the segments of its snapshot: [ProbingMask] looks up each row's key in the key indexes of
/// the others. Two kinds of derived facts save that work. Each holds only for the reverts that it names.
///
/// - A *delete vector*, [SupersededRows], marks the rows of a segment that are superseded up to its checked version.
///   Each replica derives its vectors after the publish, and keeps them in memory. A view probes only the later
///   versions, so no load and no read waits for a vector.
/// - A merge writes the winners and the superseded rows to separate *current* and *history* segments, and records its
///   version in their [io.cinder.storage.segment.ResolutionStamp]. Later views skip the history segments.
///
/// **Partial rows** rank like whole ones, and inherit their other columns from the key's row before their load. A merge
/// stores those values, and [RowCompleter] computes them until then, and again after a revert.
///
/// **Splits** leave a tablet with rows of other buckets. A view has the bucket of its reader's layout, and treats those
/// as superseded, so merges move them to history segments.
///
/// **Erasure.** A history segment is dropped once the table's snapshot history starts after its stamp, because no
/// snapshot can read it and no revert can bring its rows back. A row that wins at the start of the history is never
/// erased, not even a tombstone. So any combination of rowsets that covers the versions gives the same answers,
/// whichever replica or old disk each is from, and repair needs no rule of its own. Erasure waits until the partial
/// rows
/// up to that start are complete; a replica that meets an incomplete one beside erased rows has it replaced.
///
/// Each replica merges by itself, because a merged rowset keeps its inputs' history segments without copying them.
@NullMarked
package io.cinder.storage.key;

import org.jspecify.annotations.NullMarked;
