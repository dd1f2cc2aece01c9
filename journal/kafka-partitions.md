# A topic of 1,000 partitions

The target is 1 GB/s on 240 nodes, visible within 1 s at p99. That is 240 tasks and 1,200 commits a second. Reading the code for those counts showed four
limits, all removed in 9ff75bfe. The old code was not measured with them.

| Limit | Change |
|---|---|
| A job had 5 tasks unless it stated more, and a task is one thread. | One task for each four partitions. A task for each partition would make a quiet topic commit four times as often. |
| Each commit copied and encoded the positions of all partitions, about 100 KB. | A record for each of its own partitions overrides the record of the topic. |
| Each node's poll, twice a second, returned all positions. | Only the node that monitors the topic gets them all. |
| A partition moved whenever a task had 1.25 times the mean load. With 4 or 5 partitions per task, noise reaches that, and each move restarts two consumers. | It moves only from a task whose last ten batches were full, or to a node without any. |

One run of `cinder bench drive` each, with one broker, and unless stated with 16 nodes and one client, on a machine that was 70 to 80% busy. The totals were exact.

| Partitions | MB/s | Visible after, p50 / p99 ms |
|--:|--:|---|
| 1,000, from the creation of the topic | 10 | 339 / 4,272 |
| 1,000 | 31 | 266 / 433 |
| 100 | 100 | 230 / 408 |
| 1,000 in two jobs, on 64 small nodes with two clients | 20 | 219 / 366 |

The first row includes the broker's election of partition leaders and the first assignment. The times include the client's polling of the offsets.
The batch interval of 200 ms is unchanged. No run had more than 128 tasks or 100 MB/s. One client failed because it created its job before the broker
knew its topic, so the benchmark now waits for that.
