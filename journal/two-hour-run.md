# Two hours with expiry

**Question:** do backlogs, memory and files stay flat while partitions, snapshots and labels expire?

Three nodes with heaps of 600 MB and one coordinator ran 1e5181b9 on three vCPUs of a busy machine. Each second, they got 10 pushes of 500 to 80,000 rows into a table with a view, 1,000 upserts
into a key table, and 10 dashboard queries. A day lasted 3 minutes. `partition_ttl` was 5 days, the snapshot history 5 minutes, labels 10 minutes, and the delay of the rewrite by bucket 2 minutes.
A one-off script sent the load, and once a minute compared the totals of two days, with and without the view, and of the key table with its own.

| Lowest to highest sample | Minutes 31 to 60 | 61 to 90 | 91 to 120 |
|---|---|---|---|
| Nodes' heaps, MB | 967 to 1,404 | 926 to 1,380 | 868 to 1,355 |
| Their resident memory, MB | 2,699 to 2,721 | 2,720 to 2,728 | 2,717 to 2,733 |
| Their open files | 576 to 597 | 576 to 596 | 575 to 594 |
| Their data files; MB | 69 to 90; 1,159 to 1,353 | 69 to 89; 1,188 to 1,346 | 69 to 87; 1,147 to 1,378 |
| Replicas that wait for a merge | 18 to 21 | 18 to 21 | 0 to 21 |
| Files of the coordinator's store | 13 to 25 | 25 to 37 | 10 to 37 |
| Push p99 of the median minute, ms | 42 | 38 | 45 |

All of them stayed flat. The coordinator's files grew for 100 minutes, which looked like a leak, until RocksDB reached its threshold for compacting them. None of the 79,097 pushes was repeated, and all
574 totals were exact. The worst minute had a p99 of 864 ms, while other work saturated the machine. The coordinator logged 17 warnings or errors, which were not examined.

The run had no faults, Kafka loads, partial updates or tiering.

## The same run on a8de0037

| Lowest to highest sample | Minutes 31 to 60 | 61 to 90 | 91 to 120 |
|---|---|---|---|
| Nodes' heaps, MB | 891 to 1,402 | 908 to 1,413 | 758 to 1,404 |
| Their resident memory, MB | 2,702 to 2,729 | 2,729 to 2,746 | 2,746 to 2,751 |
| Their open files | 580 to 610 | 582 to 613 | 576 to 610 |
| Their files; MB | 98 to 134; 1,186 to 1,380 | 104 to 137; 1,223 to 1,385 | 101 to 134; 1,154 to 1,365 |
| The largest merge backlog of a replica | 18 to 70 | 31 to 70 | 17 to 71 |
| The coordinator's files, with checkpoints | 27 to 67 | 67 to 103 | 54 to 103 |
| Push p99 of the median minute, ms | 115 | 75 | 39 |

Resident memory rose by 1.8%, and by 0.2% in the last half hour. None of the 79,017 pushes was repeated, and all 574 totals were exact. The machine was overloaded throughout, and the worst minute had a p99 of 1.5 s.
The only warnings were six about a slow task of the coordinator. This commit precedes the pacing of merges and the independent flushes of views.
