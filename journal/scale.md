# Scale

Unless a section says otherwise, runs shared one virtual machine (32 vCPUs of an AMD EPYC, 62 GB, one disk with at most 18 GB free)
with other load tests, each pinned to its own cores. Every figure is one run.
Tail latencies are noisy: one unchanged cluster gave a
commit p99 of 51 ms, and of 152 ms under a minute later. Coordinators are always real processes. Nodes are simulated
(real sockets and protocol, no storage) in the first three sections, and real processes in the others. Simulated nodes
logged a begin and a commit per load, except in the runs under [Deferred begin](#deferred-begin) and
[Failover after a restart](#failover-after-a-restart).

## 1,000 simulated nodes and a million replicas

`cinder bench control-plane --duration 30`. Three coordinators and the generator share the cores.

| Build | Cores | Elections under load, no fault | Load p50 / p99, ms | Failover, ms | Saturation, loads/s |
|---|---|---|---|---|---|
| Initial | 4 | At least 3 | 16 / 91 | 959 | 960 |
| Changes 1 to 3, and fewer probes of the leader | 4 | 0 | 21 / 306 | 1,656 | 966 |
| Changes 1 to 4 | 4 | 0 | 8 / 63 | 932 | 2,013 |
| The same | 4 | 0 | 14 / 52 | 1,268 | 1,533 |
| The same | 8 | 0 | 11 / 44 | 907 | 1,975 |

No failover made a node read its assignments again or change its state. The second run overlapped with the start of 80
JVMs on the same disk, and with a profiler.

### 1. Elections without a fault

The leader changed three times in 5 s as load reached the cold JVMs. The candidates were a long task, a collection pause
and a long queue. Pauses were at most 90 ms. In the second before each of two elections, the leader's event loop was never
idle, and 62 to 67% of its samples were ordinary handlers called from socket reads. So it was the queue: Netty reads all
ready sockets before it runs the heartbeat timer or a flush.

Raft messages now have their own connection and are handled at once. Other control frames wait in `ReceiveQueue`, which
returns to the sockets and timers every 2 ms. Seven later runs had no election under load, saturation included. The
600 ms timeout is unchanged: with real nodes, commits resumed 743 ms after SIGKILL of the leader, and 674 ms after SIGSTOP.

Two cases remain, which a queue cannot help:

- With 85 cold JVMs on 8 cores and about 400 MB/s written to the disk, five coordinators went through 16 terms in 10 s.
  The likely cause is the log's fsync, which blocks the event loop. With 80 and 240 nodes on tmpfs, every change of leader
  under load followed an injected fault.
- A restart of all coordinators with 10 million labels, on a build before this change, took four terms in 4 s. The
  likely cause is that the whole log is replayed in one task.

### 2. Publish feed

The feed kept five objects per replica of each commit, and each young collection copied them. It also held only 3 s of
events at the design rate. `PackedCommit` stores a commit once, in two arrays. Young pauses fell from 44-53 ms to
11-19 ms on followers, and from 22-38 ms to 8-16 ms on the leader. By calculation, the same memory now holds 18 s.

### 3. Placement

Sorting all nodes for each new partition was 25% of a coordinator's event loop samples, and 54% of partition creation.
A heap orders only the nodes that are used. Creating a million replicas took over 49 s before, partly under a profiler,
and about 30 s after.

### 4. Resends and probes

I expected changes 1 to 3 to raise the saturation rate, and they did not. At saturation a request waits for seconds. The
client sent it again after 0.5 s and 1.5 s, and each node probed the followers ten times a second. Now the resend delay
is twice the recent peak latency, and followers are probed only when the leader has been silent for 600 ms, before which
none can have replaced it. Saturation rose from 966 to 1,533-2,013 loads/s. The two rules were not measured separately.

### What did not help

- **Flushing Raft messages at once**, so that a follower's acknowledgement leaves before it applies entries, together
  with a cheaper lag calculation. Side by side, saturation was 1,567 against 1,533 loads/s, and p99 92 against 52 ms. Dropped.
- **The poll delay of 0.25 ms per node** gains less than its calculation suggested. Without it, at the 50 ms minimum, the
  leader's CPU use stayed at 0.70 cores. The nodes' rose from 0.77 to 1.12 cores, and p50 from 16 to 23 ms. Followers
  were not measured. It stays.

### What limited it

Eight cores saturate no later than four, because one event loop does the leader's work. At the design rate its CPU time
is 25% applying entries, 23% socket writes, 15% handling requests and 7% periodic tasks. Saturation was not profiled.
Tasks over 12 ms, traced with 100,000 replicas, were mostly fsyncs on the shared disk (up to 35 ms), young collections
(up to 28 ms) and RocksDB checkpoints (38-50 ms).

### Deferred begin

Simulated nodes now send `ReserveTransaction` and `BeginAndCommit`, as a short push does. They do not run
`LoadTransaction`, which needs the placement of each table on every node, and connections between all nodes. All runs had 8 cores.

| Beside it on the machine | Load p50 / p99, ms | Failover, ms | Saturation, loads/s |
|---|---|---|---|
| One control-plane run with 3 nodes; other tests may have been starting | 2.6 / 22 | 848 | 2,723 |
| That, and push and file load benchmarks on the same disk | 6.7 / 57 | 849 | 2,976 |
| The same | 5.1 / 133 | 787 | 2,537 |
| Only a history check and the start of a small cluster; a later build | 2.4 / 30 | 858 | 2,726 |

I attribute the two misses to fsyncs on the shared disk, but did not trace them. At saturation, the leader's event loop is
about 90% busy. Of its time, 23% applies entries, 17% writes to sockets, 17% builds and encodes publish events, and 8%
computes the lag of replicas for a metric.

## Labels: 10 million, through Raft

Three simulated nodes committed 10 million labels in 20 minutes, about 8,400 a second, with no election. This used a
build before the changes above, a 1 GB heap and a real disk. The leader's event loop was idle for 36% of the time, and in
RocksDB reads for 27%.

The run lost its report at the last restart, because its build directory had been deleted. A modified benchmark then
reopened the data, and ran beside an empty cluster of the same build:

| | No labels | 10 million |
|---|---|---|
| Load p50, ms | 4.3 | 5.5 |
| Load p99, two phases, ms | 51, 152 | 39, 67 |
| Failover, twice, ms | 833, 929 | 813, 803 |
| An empty coordinator catches up under load, s | 8 | 30 |
| Checkpoint, with the transaction history | | 1.0 GB |

All 1,003 sampled old labels were still committed; their transaction IDs were lost with the first report, and were not
compared. The p99 figures show only that noise exceeds any effect. By extrapolation, 100 million need 3.3 hours and 10 GB
per coordinator, which the disk did not have.

## Labels: 100 million

On the 8-core development machine, beside builds and other tests. `bench fill-labels` applies encoded begins and commits
to the real state machine and store, without Raft and without tablets. Real coordinators then start on the result.

With 500 loads per entry, a third of the CPU time went to writing the store. So an entry has 5,000, and each commit follows
its begin. The fill took 68 minutes: 21 s per million at first, and 33 to 46 s at the end, when 40% of the CPU time was
lookups, mostly in cached filters. The store has 9.5 GB. Filters and the 256 MB cache needed no change.

| Run | Load p99, ms: none / 100 million | Failover, ms | Restart under load, s | Saturation, loads/s |
|---|---|---|---|---|
| 0: no CPU priority, load average near 30 | - / 5,572 | - / 5,108 | - / 141, empty disk | - / 3,452 |
| 1 | 11.6 / 16.7 | 768 / 743 | 4.8 / 9.7 | 8,207 / 6,507 |
| 2 | 25.7 / 28.9 | 2,948 / 1,079 | 9.4 / 80, empty disk | 9,172 / 5,036 |
| 3 | 11.4 / 14.9 | 2,075 / 820 | 8.0 / 14.3 | 8,141 / 6,102 |

In every run, all 10,028 sampled old labels returned their original transaction.

In run 0 the leader used only 0.12 cores, and 19 GB of downloads had just reached the same disk. I took it to be waiting
for fsync. Downloads now sync every 4 MiB, and RocksDB starts writeback every MiB. Load p99 during a download fell from
11.7 s to 469 ms, but later runs also had CPU priority, so the gain of the change by itself is unknown. An empty cluster
without priority was slow too: p99 1.3 s, failover 4.2 s. The failovers of 2.9 and 2.1 s have [another cause](#failover-after-a-restart).

After a recovery, no load committed for the 46 s in which both learners downloaded. The benchmark
[waits for them](recovery-with-data-loss.md#a-sole-voter-while-its-learners-download) before it sends any.

### Failover after a restart

A follower waits four times as long as its second-slowest task of the last 30 s. Both slow runs had reused a directory, so
I logged slow tasks and repeated them: three runs on one directory, with the leader killed about 25 s after each start.

| | First run, no log to replay | Second | Third |
|---|---|---|---|
| Before | 827 ms | 1,558 ms | 3,690 ms |
| A task that applies over 128 entries does not count | 799 ms | 803 ms | 832 ms |

In the second run before the change, the follower that won had logged tasks of 334 and 2,114 ms while it started, and
4 x 334 ms plus an election gives the 1,558. A leader that is replaying is covered separately, by the length of the log.
Each member still logs one or two slow tasks at its start, which apply few entries in a cold JVM. A failover is delayed
only if all followers have two.

## Replicas and maintenance, with real nodes

[The summary](#summary-for-release-010) has the figures. Two need a comment:

- In `many-replicas`, the empty cluster's p99 (199 ms) was above the full one's (44 ms), so the baseline was disturbed and
  the ratio says little.
- A rolling restart raised push p99 from 26 ms to 1.4 s. A log of each slow push showed that all those over 0.5 s were the
  first ones on a restarted node. They waited about 0.6 s for the classes of HTTP and JSON, and 0.5 s for those of the push.
  With the password change below, p99 was 651 ms and the maximum 1,333 ms. Loading the classes before the ports open gave
  268 and 732 ms. Both runs had 4 cores of the development machine. Lambdas are still linked at their first use.

## The user's day, with real nodes

Twenty minutes are 50 GB of input, and by estimate 28 GB stored, plus 24 MB of preallocated logs per node. That fit neither
the disk nor the memory beside the JVMs. So the runs are shorter, and on tmpfs, where fsync costs nothing.

| Nodes, heap | Cores | Pushes/s | Duration | Faults | Push p50 / p99, ms | Worst fault window p99, ms | Violations |
|---|---|---|---|---|---|---|---|
| 80, 128 MB (20,000 replicas) | 8 | 10 | 90 s | 2 | 652 / 4,382 | 3,076 | 0 |
| 24, 384 MB | 12 | 67 | 200 s | 10 | 168 / 1,343 | 2,280 | 0 |
| 80, 320 MB | 20 | 67 | 170 s | 5 | 233 / 1,322 | 1,508 | 0 |
| 240, 128 MB | 32 | 67 | About 1 min | 1 | No report | | Not checked |

Every run saturated its cores, and query p99 was the 2 s timeout. The verifier's own pushes and readers come on top of the
measured traffic. A profile of 12 of 80 nodes was flat: half of the time on the event loop, and no method above 5%. Each
push reaches up to 96 JVMs that have no optimizing compiler. Recovery from one fault took up to about a minute.

240 nodes did not fit: under load, the machine used 57 GB beside the data.

### Twenty minutes

These runs had the machine alone, with 24 GB of disk. Log-uniform sizes from 50 KB to 2.5 MB have a mean of 626 KB, which
matches 0.85 GB/s divided by 20. That gives 50 GB of input and 28 GB stored, so some nodes kept their data on tmpfs.

| Nodes, heap | Result | Cause | Change |
|---|---|---|---|
| 240, 192 MB | A node that coordinated queries ran out of heap after 3 min | Scan pages were not reserved | Reserved first; `--query-nodes` |
| 240, 96 MB | Two nodes ran out of heap during the file load | Not investigated | 128 MB |
| 200, 128 MB | 150 s, 5 faults: push p50 143 ms, p99 1,847 ms, worst window 2,848 ms; no wrong answer | The first 20 s | |
| 200, 128 MB | A node ran out of heap after 2 min | Another had 123 MB live, nearly all primitive arrays: probably pooled mergers | Soft references, newest first |
| 200, 128 MB | Stopped after 3 min | The benchmark's own JVM stalled for 3.8 s, with the CPU share of one node | Nodes kept off 4 cores |
| 240, 128 MB | Stopped after 7 min, with 1.5 GB of memory left | tmpfs reported more free space, so it got nearly all hot replicas. Query CPU rose from 3 to 10 cores | Equal free space; selective cache entries |
| 200, 128 MB | 22 min of faults, then a full disk | See below | |
| 96, 320 MB | 10 min, 26 faults: push p50 104 ms, p99 599 ms, worst window 1,742 ms; 283 of 12,008 queries failed or timed out; no wrong answer | | |

**The full run** had 22 faults. Its history has no violation, with 22,598 commits and 14,031 reads. But the disk filled after
minute 20, the Kafka broker halted the benchmark's JVM, and the report was lost, with 4 of the 12 final reads and the
final check of the sales table. The nodes' own histograms, which include the warm-up and the full disk but no client
retry, have 94.8% of 89,217 pushes within 1.02 s, 98.4% within 2.05 s and 99.0% within 4.1 s. So p99 missed its target,
and the fault windows are unknown. Up to 7% of the CPU time was stolen by the host.

- **Memory.** A node has 33 to 48 MB live, but the serial collector grows the heap to its maximum, whatever the free
  ratios say. Beside the heap are 25 MB of private archive pages, and about 40 MB of code, metadata and native memory. With a
  16 MB young generation, 1 MB log files and native heap trimming, a node takes 67 MB idle, and 145 to 200 MB under load.
- **The first request** took 2 s in PBKDF2. A password that matches the MySQL verifier now skips it.
- **The CPU is always saturated.** The verifier's closed-loop clients add up to 40 loads and 45 queries a second, and a
  query reached 115 nodes on average. Event loops take 13 to 15 cores, with a flat profile.
- **The chunk cache has a cliff.** Once a tablet exceeds it, a selective query rebuilds run indexes (36% of scan time) and
  decodes whole dictionaries (34%). Protecting selective entries from full scans delayed that from minute 5 to minute 8,
  when they alone exceeded the 16 MB. Queries then took 14 cores. Decoding only the needed dictionary entries was not tried.
- **Files doubled** on replicas after a query node was killed, and shrank about 5 minutes later: its open scans pinned them
  until the query timeout. Scans now have a 30 s lease, which these runs lacked.
- **Merges and the disk reserve** now follow the heap. With 4 GB reserved, file loads would have stopped at 8 GB free.

### 240 nodes

Twenty minutes store 33 GB: 315 MB on each of the 96 nodes with a sales replica, and 19 MB on the others. The disk has
25 GB, so 12 GB go to tmpfs. Of 65 GB of memory, the coordinators, 8 query nodes, clients and kernel take 11, and the page
cache needs 3. That leaves 168 MB for each other node, which took 208 MB.

| Nodes | Build | Faults | Push p50 / p99, ms | Selective query p50, ms | Outcome |
|---|---|---|---|---|---|
| 176 | Before | 22 | 221 / 1,223 | Over 2,000 | 59% of queries failed. I stopped it after 7 of 12 final reads, with 3 GB of memory left |
| 240 | Changes 1 to 4 | 61 | 97 / 726 | 579 | 342 of 24,170 queries refused. The Kafka check then exceeded a small node's query memory, so there were no final reads and no report. The history has no other violation |
| 240 | Changes 1 to 5, and other speed work | 67 | 96 / 798 | 457 | Complete, with no violation. Worst fault window 2,609 ms. Of 24,788 queries, 19 failed and 898 took over 2 s |

The selective queries and the first two rows come from a temporary log of each request. In the last two, the coordinators and the benchmark had
nice -10, in place of machines of their own; the warm-up took 30 s instead of 15; and glibc had two arenas. So no
change's own gain in latency is known, and the shares below are from profiles.

**Why queries failed.** I expected faulty replicas, and the log showed none as a cause. The benchmark counted three things:

- Queries to a node that was itself down, or had just restarted. A refused connection was even reported as a timeout.
- The largest store's query, 1% of all, which groups up to 53 million rows into 120,000 products. From minute 2 it outlasted
  the 2 s that were meant for the retries of pushes.
- Selective queries beyond the chunk cache: 3% in minute 7, 70% in minute 9, and about 95% from minute 13.

The first two probably explain the 2.4% on 96 nodes. Queries now run to their end, are checked, and go to a second node if
theirs gives no response. Those over 2 s are still counted, as slow.

1. **Socket buffers.** Zeroing memory was 2.3% of the nodes' CPU time. With a heap of up to 512 MiB, Netty pools no large
   buffers, so every read allocated 256 KiB, on coordinators too. A system property turns that off. Prometheus's exemplar
   timer took another 0.8%.
2. **Blocks in the cache.** A selective query needs a few hundred rows of each segment, but kept whole chunks of 65,536
   with their dictionaries. It now keeps decoded blocks of 1,024 rows with only their strings, and builds a run index only
   if the row group's minimum and maximum overlap its range. Dictionaries and indexes were 28% of scan time each in
   minute 10. In minute 14, with 8 MB of cache instead of 10, they are under 5% and about 6%. I did not try decoding fewer dictionary
   entries: by calculation, reading the chunks would still have copied 11 GB/s.
3. **JVM flags.** One run of 240 nodes gave each seventh node other flags. The table has the nodes without a sales replica
   after 3 minutes, 11 to 25 per row; those with one were too few and too unequal to compare.

   | Flags, beside a 128 MB heap and the serial collector | CPU, millicores | Private memory, MB |
   |---|---|---|
   | Native memory tracking only | 73 | 164 |
   | Huge pages | 70 | 165 |
   | The optimizing compiler | 73 | 198 |
   | The parallel collector | 73 | 164 |
   | 96 MB | 73 | 154 |
   | 96 MB, huge pages, a young generation of 8 MB instead of 16 | 67 | 153 |
   | No dead space after a collection, no soft references kept, later promotion | 72 | 155 |

   The profile now combines the last two, without later promotion, and has one small Netty arena. The heap is 112 MB,
   because 96 would leave a scan only 12 MB for 120,000 groups.
4. **Traffic stops with the faults.** It ran on through the final reads, and took 3 GB more.
5. **Query nodes** have 1 GiB, G1 and the warm-up. With 512 MiB, three large aggregates of 50 MB filled the query pool, and
   a restarted node's first queries took 6 s. The verifier now sends all its statements to these nodes.

The last run had 26 changes of leader, 35,269 commits and 33,200 reads of the verifier, and all 12 final reads. It ended
with 6 GB of memory and 4 GB of disk free; a small node took 155 MB. What remains:

- **Refused queries.** The log has 18 of the 19: all were the largest store's query, refused with a retryable `OVERLOADED`
  because several held up to 100 MB each on one node. They overlap because they take up to 32 s: a scan with a large result
  starts again, and then reads only four tablets at a time. None of the verifier's reads that could choose a replica failed.
- **The first 20 s** were the slowest, with a push p99 of 2.7 s, when the file load and the verifier reach cold code. The
  first fault fell there. From then on, no push took over 2.2 s.
- **The processors are about 90% busy**, so these latencies say little about 240 machines.
- **A starved node ran out of heap.** In a trial of three 128 MB nodes on the overloaded development machine, one exited
  while pushes timed out around it. I did not find the cause.

## Questions that need several machines

On one machine, all nodes share the same cores, page cache and loopback interface. So it cannot answer these:

1. Does push throughput grow with machines, by at least 80% of linear? The smallest cluster has 3 data machines, so a
   factor of 4 needs 12. Their processors may differ, so the control is the same 12 machines as four separate clusters.
2. Do the promises hold when hosts are partitioned, and when they lose the writes that they have not synced?
3. Does the 600 ms election timeout hold with real network delay, and with a disk per coordinator?
4. How long does rebuilding a rack take when the network limits it, and what does it cost the pushes?

### Answers

Three coordinators and 12 real nodes each had a virtual machine with 2 cores, and four clients had 4 cores each. The
round trip was about 2 ms. Traffic went through tunnels that use the machines' own cores, so a real network is cheaper.

| Pushes, closed loop, 20 s | Four clusters of 3, MB/s | One cluster of 12, MB/s | Share of linear |
|---|---|---|---|
| 1 MB | 515, 531 | 477, 496 | 93% |
| 1 to 50 MB | 581, 591 | 577, 587 | 99% |

`cinder verify --url` then recorded 225 s, beside a checked benchmark of 67 pushes a second. Power loss dropped unsynced writes.

| Fault | Longest time without a commit |
|---|---|
| Each coordinator partitioned for 6 s | 0.9 s, 0.7 s, under 0.5 s |
| A node partitioned for 13 s; another in one direction | Under 0.5 s |
| The cluster split in halves for 8 s | 8.4 s: neither half had a majority of every tablet |
| Power loss on a node | Under 0.5 s |
| Power loss on each coordinator | 0.9 s once, else under 0.5 s |
| Power loss on all 15 machines, twice | 9.9 and 10.1 s, of which 2 s were before the restart |

The history, with 10,414 commits and 11,660 reads, has no violation, and the benchmark's 14,743 loads gave no wrong
answer. No other pause reached 0.5 s, so no timeout expired without a fault. Question 4 is open.

## Summary for release 0.1.0

Coordinators are always real processes. *Simulated* nodes use the real protocol and store nothing. Each figure is from
one run, and bold ones miss their target. No check found a wrong answer.

| Nodes | Setup | Figure | Target | Measured |
|---|---|---|---|---|
| 1,000 simulated | 1 million replicas, 8 cores, four runs | Reservation and commit p99, at 667 loads and 2,000 snapshots a second | 50 ms | 22 and 30 ms; **57 and 133 ms** with other benchmarks on the same disk |
| | | Failover | 2 s | 0.8 to 0.9 s |
| | | Saturation of the leader's event loop | | 2,540 to 2,980 loads/s |
| 3 simulated | 100 million [labels](../docs/benchmark.md#control-plane), 1 GB heap, 4 shared cores | p99, relative to no labels | 1.5x | 1.45x, 1.12x, 1.31x (15 to 29 ms) |
| | | Failover, relative to no labels | 1.5x | 0.7 to 1.1 s, against 0.8 s |
| | | An empty coordinator catches up under load | | 80 s; load p99 469 ms on the shared disk |
| 8 real | 60,000 replicas, 8 cores | Push p99, and that of the empty cluster | 1.5x + 20 ms | 44 ms, and 199 ms |
| | | A restarted node serves all replicas | 20 s | 3.0 s |
| | | Idle CPU; open files | No growth | 0.14 to 0.15 cores; 2,231 to 2,334 |
| 4 real | Rolling restart, 4 shared cores | Failed pushes, with retries | 0 | 0; done in 59 s; push p99 268 ms |
| 9 real | Loss of a rack, 8 cores, tmpfs | The same | 0 | 0; rebuilt in 33 s; push p99 39 ms |
| 4 real | Replacing a node, 4 cores, tmpfs | The same | 0 | 0; done in 54 s; push p99 37 ms |
| 240 real | `day`: 20 min, 60,000 replicas, 67 faults; 32 saturated cores, 62 GB | Push p99; in the worst fault window | 1 s; 3 s | 0.8 s; 2.6 s |
| | | Query p50 and p99 | | 0.5 and 3.9 s; 3.6% took over 2 s |
| | | Failed queries | 0 | **19** of 24,788; those that were logged were retryable refusals of the largest aggregate |
| 12 real | One 2-core machine each | Throughput, relative to four clusters of 3 | 80% | 93% with 1 MB pushes (477 and 496 MB/s); 99% with 1 to 50 MB (577 and 587 MB/s) |
| | | No commits after the leader is partitioned or loses power | | 0.7 to 0.9 s |
| | | No commits after all machines lose power for 2 s | | 10 s |

The `day` stores 33 GB, more than the machine's disk had, so 98 nodes kept their data on tmpfs, where an fsync costs nothing.
Its coordinators and clients ran at nice -10, in place of machines of their own.

The tail latency of 240 nodes on separate machines is not measured. By extrapolation from 12 machines, 2.5 GB/s of pushes
need about 125 node cores. The commands, in the order of the table:

```sh
bin/cinder bench control-plane --duration 30
bin/cinder bench fill-labels --dir DIR
bin/cinder bench control-plane --dir DIR --nodes 3 --tables 1 --replicas 96 --duration 10 --disk empty
bin/cinder bench --scenario many-replicas --nodes 8 --rate 30 --warmup 60
bin/cinder bench --scenario rolling-restart --rate 67 --node-heap-mb 1024
delays='--coordinator-setting replacement-delay-seconds=10 --coordinator-setting removal-delay-seconds=10'
bin/cinder bench --scenario rack-loss --nodes 9 --racks 3 --rate 67 --node-heap-mb 1024 $delays
bin/cinder bench --scenario replace-node --rate 67 --node-heap-mb 1024 $delays
export MALLOC_ARENA_MAX=2
bin/cinder cluster start --dir DIR --small-footprint --nodes 240 --query-nodes 8 --coordinators 5
bin/cinder bench --dir DIR --scenario day --rate 67 --size-spread 50 --query-rate 20 --request-timeout 2 \
  --warmup 30 --kafka HOST:PORT
bin/cinder bench --url URLS --clients 12 --query-rate 0 --duration 20    # on four client machines at once
bin/cinder verify --url URLS --duration 225 --history history.jsonl
```

The [sizing guidance](../docs/deployment.md#sizing) also rests on these figures:

| Resource | Measured |
|---|---|
| Node heap | 8 MB of chunk cache served a selective query on a tablet of 15 million rows. Merging 120,000 groups from 32 tablets took up to 100 MB |
| Node disk | 0.56 bytes per CSV byte of sales rows, for three replicas |
| Coordinator | About 300 MB live with a million replicas; 0.8 cores on the leader at 40,000 loads a minute |
| `--small-footprint` | 160 MB per node, and 620 MB per query node |
