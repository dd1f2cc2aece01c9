# PROMISE-45: a corrupt footer of one table blocks the purge of another

**Found by** an independent test of the operator's tools, run by a model. **Not fixed.**

**Symptom.** Two tables share a data file, and one bit of a footer flips in the table that has a single replica. A purge of the
other table times out. It succeeds once the damaged table is dropped with `FORCE` and purged.

**Cause.** A purge must empty the file, and `SegmentFileWriter.copySegment` refuses a segment without a valid footer.

**Rejected.** Copying the bytes unchecked. An exchanged file looks the same, and its rowsets would then point to the copy, so
putting the right file back would no longer restore their last copy.

**Test.** `known_corrupt_footer.py`, an expected failure.
