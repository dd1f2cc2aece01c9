# Exports publish staged files

## Problem

Rows could leave Cinder only through one SQL stream, at 1.7 million a second. An export must scale with the nodes, survive the loss of one, and never
look complete when it is not. Its readers list `*.parquet`, and most of them ignore `_SUCCESS`.

**Invariant:** the directory has no file of the export, or each row exactly once, or a file that no reader can open.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who writes | A plan step on the replicas | Not built. Scans are hedged and repeated freely, and their workers must not block on a store |
| | A *part*: the node with the replicas runs the query's fragment on them, as a query of its own | Chosen. Admission, memory accounts and priorities apply unchanged |
| Repeated parts | The same file name for each attempt | Not built. A paused node could add its file after the user has emptied the directory and exported again |
| | Uploads that only the statement's node publishes | Chosen. It needs no clock. S3's multipart uploads and a local rename both provide it |
| Partial output | `_SUCCESS` alone | Not enough: DuckDB and PyArrow read a partial directory without a warning |
| | A marker with the extension `.parquet`, while the files are published | Chosen. It also decides between two exports into one directory |
| Library | Hardwood's writer | Chosen. It already reads Parquet for Cinder, and needs no Hadoop classes |

## Cost

Three nodes exported 11 million receipt lines of 14 columns with Snappy, beside other work on the machine. DuckDB 1.5 wrote the same rows from its own table
in turn. The figures are CPU time per row, in ns, of all processes.

| | Cinder | DuckDB | File size |
|---|---|---|--:|
| First version | 1,297, 1,171, 1,185, 1,107 | 1,060, 993, 1,040, 976 | 158.5 MB |
| No dictionary trial for `BIGINT` and `DATETIME`; string lengths summed once | 1,005, 1,052, 949, 947, 1,125 | 1,011, 888, 880, 952, 1,044 | 159.8 MB |

DuckDB's file has 203 MB. The target is DuckDB's time, and the median ratio is 1.08. The library takes each string as its own array and hashes it into a
dictionary again, which was a quarter of the first profile, although the scan already has codes. The scan and its encoding for the local request were a seventh.

On an idle machine, nodes with two vCPUs each exported about 19 million rows three times, after a first run:

| Nodes | Seconds | CPU time per row, ns | Files |
|--:|---|---|--:|
| 3 | 4.8, 4.3, 5.0 | 908, 805, 826 | 3 |
| 6 | 2.3, 2.4, 2.4 | 772, 757, 789 | 6 |
| 12 | 2.4, 2.5, 2.3 | 860, 801, 787 | 11 |

Twelve nodes gained nothing at this size. Parts are balanced by their numbers of tablets, because a plan has no sizes, and the 200 pushes had probably filled the tablets unevenly. No larger export was timed.

## Checks

`ExportTest` reads every type back with DuckDB and with a file load. PyArrow and Spark 4.1 read the same rows once, outside the test suite, with equal values.
`PartDispatcherTest` runs the protocol on a simulated network with lost and repeated messages and failing nodes. It is not part of the cluster simulation,
because the query engine's entry blocks.

An independent test compared 51 queries, and ran 26 exports under faults and 16 races for one directory, without a wrong or doubled row. It found that a cancelled export kept its writers on a
hung store, that one throttled listing failed an export, and that an old `_SUCCESS` did not count as a file. Those are fixed.
