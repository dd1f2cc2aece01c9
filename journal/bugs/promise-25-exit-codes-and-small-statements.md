# PROMISE-25: wrong exit codes, and small false statements of the manual

**Found by.** Independent tests of operator tools and of the manual, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Invalid command lines exited with 1 | Checks of flags threw the exception of other failures | `UsageException` |
| `cluster stop` of a renamed directory reported success | Processes are recognized by their paths, and only `start` checked for a move | Every subcommand checks |
| `USE db /* comment */` failed a script | A pattern parsed the statement | The SQL tokenizer does |
| An empty `replication_num` was an error | It is parsed apart from other properties | It means 3 |
| `label = 'x'` omitted a dropped database's loads | The lookup visited the databases of the catalog | Each response names the next database in the index |
| `import-directory=` exposed the working directory | An empty path is relative | It is unset in a file, and invalid as a flag |
| Pipelined bodies were dropped after a half-close | The end of the input discarded the queue | It discards only an incomplete request |
| The week of 0000-01-01 could not be dropped | Its name had the year -1 | It is `p00000101` |

**Tests.** `ClusterCommandTest`, `LoadAndSqlCommandTest.usesDatabaseWithComments`, `CatalogStatementsTest`,
`LoadHistoryTest.findsLabelOfDroppedDatabase`, `ServerOptionsTest.takesEmptyPathAsUnset` and
`HttpServerTest.servesWholePipelinedRequestsAfterClientClosesItsOutput`.

**Cost.** A lookup by label takes one more request, and one for each dropped database with history.

**Empty partitions.** The partitions that a failed push created stayed, because the coordinators did not know which ones a running
load writes. A loader now claims each partition without commits by `CreatePartitions`. From feature level 3,
`UnusedPartitionRemover` drops one that a claim created once its table has no open transaction up to the last claimant. A timer
instead could abort the push's own retry, as in CRASH-28. The test is `UnusedPartitionTest`. A load into an existing empty partition
costs up to two more log entries.

That fix missed two cases. File loads did not claim the partitions that they created, and now do. A prepared transaction counted as a
possible claimant of all newer partitions for as long as it stayed open, and now keeps only those of its manifest. While one has an
uncommitted partition, each pass of the leader reads its table's manifests. The tests are
`FileLoadFaultTest.dropsPartitionOfJobThatIsCancelledWhileMerging` and `UnusedPartitionTest`.
