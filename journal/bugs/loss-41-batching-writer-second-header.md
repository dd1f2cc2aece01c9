# LOSS-41: `BatchingWriter` stored a second header, or dropped a row per batch

**Found by.** An independent test of connectors, run by a model. It is the remainder of LOSS-19.

**Symptom.** After `flush`, the different header of a second file became a row, and that file's fields were mapped by the first
header. With a blank line above the header, each later batch lost its first row.

**Cause.** The writer guessed that a record after a flush is a row unless it equals the first header line. It also counted blank
lines as the header, which a node skips.

**Fix.** `BatchHeader` counts lines as a node does, and refuses a line whose quote continues in the next one. `writeHeader` declares
a header, after which every record is a row. Without it, a record after an explicit flush must repeat the header, since nothing
tells a row from another header.

**Rejected.** Comparing field names: a title under `skip_lines`, or a header with `columns`, is arbitrary text.

**Tests.** `CinderClientTest.repeatsHeaderBelowBlankLines`, `refusesAmbiguousRecordAfterFlushUnlessHeaderIsDeclared` and
`refusesHeaderLineThatContinuesInTheNextRecord`.

**Cost.** A program that flushes and then writes rows or another header must call `writeHeader`. A header without rows is not
pushed, so resuming an input in which 0.2.0 gave it a label ends in `LABEL_CONFLICT`.
