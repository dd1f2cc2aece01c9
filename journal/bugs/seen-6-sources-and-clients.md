# SEEN-6: leads from the tests of sources, clients and library assumptions

Independent tests, run by models, had no time for these.

| Lead | Examined | Result |
|---|---|---|
| PROMISE-38. `StagingTable.createName` formats digits in the JVM's locale | Read it, and ran a command in `ar_EG` | A bug: every `%d` had Arabic digits, so the name of an abandoned staging table would not be recognized. `Main` now sets the root locale. Test: `LoadAndSqlCommandTest.formatsAsciiDigitsInAnArabicLocale` |
| PROMISE-38. The systemd unit makes further disks read-only | Read the unit | True. It now has `ReadWritePaths`. Not run under systemd |
| `CREATE` with `force` and a default offset repeats records; a future start time | Read `StartProperties` | Both were fixed before |
| Late rows fill the recycle bin and evict other entries | Read `RecycleBinLimits` | No: partitions that the TTL dropped expire first |
| A failed disk keeps the confirmations of prepared parts | Read `PreparedPartRepairer` | No: they include the node's loss count |
| The UTC offset of a binary parameter is ignored | Compared `BinaryValues` with MySQL's client source | Fixed before |
| The Java client never excludes a node that answers 503 | Read `NodeSelector` | True, but each retry goes to the next node, with the same label |
| Brokers without topic IDs (before Kafka 2.8) | Read `TopicAdmin` and `PositionCheck` | The ID is constant, so a recreated topic is detected only as a truncation is. An upgrade that assigns IDs pauses the job. Not run |
| PROMISE-38. An S3 key with a control character fails its listing | Ran against a mock | A bug. Listings now request URL encoding. Test: `S3FileSourceTest.listsKeyWithCharacterThatXmlCannotRepresent` |
| `SHOW ROUTINE LOAD` starts two threads for each job | Read `RoutineLoadListing` | True: up to 100 jobs for each running statement. Not run under load |

Not examined: Kafka with TLS and authorizers, unclean elections, the Flink connectors behind a lossy proxy, NFS, and the S3 client's
environment variables.
