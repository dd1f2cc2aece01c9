/// A node's storage engine: registration, and the service that connects the log, replicas, publish and repair.
///
/// A prepare stores a load's segments on each tablet's disk, as a *pending part* without a version: small ones in the
/// log, and large ones in a pack file. A publish binds the part to its version, in memory. A published version
/// that a replica lacks is a *gap*; a read of it asks for the publish, then for a repair, and fails with
/// `VERSION_NOT_AVAILABLE` at its timeout. A periodic checkpoint records the location and fingerprint of every live
/// segment, after which unreferenced files are released.
///
/// One operation adds rows to a replica: installing a rowset. It replaces the rowsets whose versions it covers, and is
/// hidden for the versions of any other. That is idempotent and safe in any order, so publish, a late prepare, repair,
/// compaction and reclamation never exclude each other. A rowset whose rows a merge rule has *combined* cannot be
/// hidden in part, so the others give way to it. A pending part is deleted only once the coordinators report its
/// transaction closed, and the replica holds every version that the part could have become.
///
/// The merge of large loads is *deferred*, because a finished partition is rewritten anyway. A full pack file gets a
/// directory, and its loads become one rowset, a *pack*. Heap and checkpoints thus grow with the files, not the loads.
///
/// One replica of each tablet merges, and its peers fetch the result, or merge too if it is late. A gap blocks no
/// merge. If a write or fsync of the log fails, its prepares fail with `DISK_FAILURE`, and the log continues in a new
/// file. If the fsync of a shared file fails, no checkpoint succeeds until its segments are copied to another file.
/// A segment is synced before it replaces another, so that failure loses no durable row.
///
/// A starting node registers a new incarnation, reads the checkpoint, replays the log and the pack files after it, and
/// asks the coordinator for its replicas and binding records. It opens no earlier segment. Each storage directory holds
/// the following files, the first four with a copy named `NAME.mirror`:
///
/// - `identity`: the cluster ID, the epoch and the node's name.
/// - `log-position`: the newest entry of the coordinators' log that the node has seen.
/// - `checkpoint`: the epoch, the log position, rowsets and pending segments.
/// - `scrub`: the file number at which the scrub resumes.
/// - `probe`: the target of test writes, on a node with several disks.
/// - `data/N.log`: the segment log.
/// - `data/N.pack`: the large segments of consecutive loads of one tablet.
/// - `data/N.segments`: one large segment, or concatenated small ones of any tablets.
@NullMarked
package io.cinder.storage;

import org.jspecify.annotations.NullMarked;
