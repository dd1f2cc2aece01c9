# WRONG-12: `cinder load` doubled an edited copy of a loaded file

**Found by** an independent test of clients, run by a model, and as a known issue.

**Symptom.** A copy with one corrected row, cut short, changed at both ends, with another skipped header, or an extended JSON
array on one line loaded with exit code 0.

**Cause.** A file committed one prefix and one suffix, which overlapped, and which hashed header bytes and lines, not records.

**Fix.** `RunSampler` splits CSV and JSON into records, without headers, delimiters and white space. A file also commits labels
for its first and last 2 to 16 records, and for the 8 runs of 16 records with the smallest hashes. A new file looks up its own
edges and its 96 smallest runs. Only runs of distinct records count, so files with few distinct values do not collide.

**Later finds.** An independent test of clients, run by a model, had unrelated files refused: objects outside `json_root` and
lines within a quoted field counted as records. CSV records now come from the node's `CsvCursor`, and `JsonRecordScanner` follows
the root's path. It also loaded an edited copy with `d = 1` for `d=1`; runs now hash the assignments' tokens.

Reordered rows have no common run. So a file also commits the label of its `RecordMultiset`, the count and the sum of its records'
hashes. A file that repeats fewer than 16 distinct records has none, because unrelated ones can have equal counts.

An independent check of recorded histories, run by a model, doubled rows in two more ways (`FilePusherTest`).

- A file ended with the only row of a loaded one. A file of one loaded row now commits a label that each file's last record is compared with.
- Two commands loaded a file and its appended copy at once. `ProcessLocks` now extends the locks on labels to a user's other processes.
  Commands on different machines can still overlap. A shared label for the rows would change the labels of 0.2.0, and a prepared
  transaction as a lock would block the rerun after a crash. That case needs a commit of several labels at once.

An independent test of that fix, run by a model, found that a suspended command blocked unrelated indented JSON files without a message.
Every label was locked exclusively, also that of the first line `[`. Labels that a file only looks up now have shared locks, and a command
reports a wait (`FilePusherTest.doesNotBlockProcessWhoseFileSharesOnlyTheFirstLine`). It also doubled a file of one row and its prepended
copy in one command, because the last record's label had no lock. It now has one, and a command remembers its files' last rows, so either
order is refused (`refusesPrependedCopyDuringTheLoadOfItsOnlyOriginalRow`, `refusesFileOfOneRowAfterItsPrependedCopyInTheSameCommand`).
In a later command, the file of one row counts as a short excerpt. The locks also include the cluster's ID: a load of the same file
into another cluster had counted as a concurrent rerun, which skips the locks.

**Tests.** `RunSamplerTest`, `LoadAndSqlCommandTest.refusesReorderedCopy`, `refusesCopiesThatShareRunsOfRows`, `refusesAppendedCopyWithAnotherHeaderOrJsonLayout` and
`loadsUnrelatedFilesWithFewDistinctRows`.

**Cost.** Up to 11 more commits without rows for each file, and one request with about 140 lookups. A file that legitimately
repeats a run of rows, such as a daily snapshot without a date, needs `--label`.

**Given up: excerpts.** To recognize every excerpt of a loaded file is to answer membership for each of its rows, which takes
state in proportion to the rows, and not a bounded number of labels. Even that would not decide it: tables allow equal rows, so
a copied row and a new equal row are the same input. With 8 samples, a contiguous share `p` of a file is missed with probability
`(1 - p)^8`. A copy that is both reordered and edited has neither a common run nor the same
sum; sampling single records instead would refuse unrelated files that share some rows. Parquet is hashed only as a whole, because the command does not decode it.
Files of earlier releases get the new labels only when a rerun skips them.

**Commands on different machines.** A prototype made each file claim its runs before it pushed its rows: it committed a
label for each run, with the hash of its path as the payload, so that another file got `LABEL_CONFLICT`. That refused the concurrent
copy. But a claim outlives a load that fails: after a file was rejected for an invalid row, its corrected copy at another path was
refused too, although the table was empty. A command could release its claims after an error, but not after it is killed. Nor can
another command take a claim over, because its owner may only be slow, and nothing would stop its commit. From feature level 3, the
rows' commit [checks and writes their markers](wrong-49-interrupted-load-without-markers.md), which refuses the second of two files with
a common marker. It misses a concurrent copy that only looks up its original's markers, such as a long extension of a file of few rows.
Before level 3, the case is given up.

**Given up: a rename before level 3.** All four labels of 0.2.0 hash the table's name. Its catalog keeps only the log index of a rename,
its load history reports the current name, and the label table keeps only hashes. So no label of the earlier name can be derived.

A prototype, run on a cluster upgraded from 0.2.0, avoided the name: it listed the table's `file:rows-` labels in the load history, and
pushed the file under each, so that the node compared fingerprints. It recognized the unchanged file. But a copy with one appended row
got the same `LABEL_CONFLICT` as an unrelated file, and the history expires after 7 days. It also reads the cluster's whole history, and
uploads a file once for each candidate. It was not adopted.

This is no proof for an unchanged file: its fingerprint stays in the label table, so a scan of all labels for each new file, or an index
by fingerprint, could find it. Neither was built. Refusing every file for a renamed table would fail ordinary use.

Renaming the table to its earlier name and back after finalizing records that name, and the file is then skipped.
`known_load_command.py` shows this case, and that of commands on different machines before level 3.
