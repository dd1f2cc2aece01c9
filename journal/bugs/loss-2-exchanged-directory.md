# LOSS-2: a late mount or a live copy gave wrong rows, or deleted data files

**Found by** an independent test of storage, run by a model.

**Symptom.** A disk was mounted after its node had started, or restored from a copy of a running directory. After a
restart the node served other batches' rows, compaction spread them, or the node deleted its data files.

**Cause.** A running node wrote its checkpoint by path into whatever directory was there. A checkpoint entry was only a
location, so any valid segment at that location was accepted.

**Fix.** `DirectoryLock` compares the inode of `lock` at each open, sync, rename and deletion, and fails permanently once
it differs. Checkpoint entries have a `SegmentFingerprint`, which `StoredSegment` compares before its first read.

**Rejected.** A hash of all bytes would make the first query after a restart read whole segments, and one corrupt chunk
would fail all columns. A CRC cannot tell segments of equal layout apart.

**Tests.** `LocalDiskTest`, `ExchangedFilesTest`, `SegmentFingerprintTest`.

**Cost.** One `stat` per open and sync, about 10 bytes per checkpoint entry, and a small read per section at a segment's
first use. Above 2 MiB, the fingerprint of a segment with its own file covers the first row group, the version table and
the footer. Segments that 0.2.0 recorded have none until they are rewritten.
