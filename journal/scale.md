# Scale

All runs shared one virtual machine (32 vCPUs of an AMD EPYC, 62 GB, one disk with at most 18 GB free) with other load
tests, each pinned to its own cores. Every figure is one run. Tail latencies are noisy: one unchanged cluster gave a
commit p99 of 51 ms, and of 152 ms under a minute later. Coordinators are always real processes. Nodes are simulated
(real sockets and protocol, no storage) in the first two sections, and real processes in the others.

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

### What limits it now

Eight cores saturate no later than four, because one event loop does the leader's work. At the design rate its CPU time
is 25% applying entries, 23% socket writes, 15% handling requests and 7% periodic tasks. Saturation was not profiled.
Tasks over 12 ms, traced with 100,000 replicas, were mostly fsyncs on the shared disk (up to 35 ms), young collections
(up to 28 ms) and RocksDB checkpoints (38-50 ms).

## Labels: 10 million, not 100 million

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
per coordinator, which the disk did not have. Their latency is unknown.

## Replicas and maintenance, with real nodes

[Deployment](../docs/deployment.md#measured-capacity) has the figures. Two need a comment:

- In `many-replicas`, the empty cluster's p99 (199 ms) was above the full one's (44 ms), so the baseline was disturbed and
  the ratio says little.
- A rolling restart raised push p99 from 26 ms to 1.4 s. The cause was not investigated.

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

**240 nodes did not fit.** They started in 75 s on 16 cores, and idled at 23 GB and about 3 cores. Under load, the
machine used 57 GB beside the data, and the run was stopped with 1 GB left. It found three more problems, none fixed:

- A node with a 128 MB heap exited with `OutOfMemoryError` while it coordinated the query for the largest store.
- A node's first HTTP request took 2 s with 30 running in parallel, probably for PBKDF2 without the optimizing compiler.
  The benchmark reads metrics from one node at a time, and spent three minutes on its first pass.
- The class archive is not created if the class path contains a directory. Only the nodes' logs say so.

## Questions that need several machines

On one machine, all nodes share the same cores, page cache and loopback interface. So it cannot answer these:

1. Does push throughput grow with machines, by at least 80% of linear? The smallest cluster has 3 data machines, so a
   factor of 4 needs 12. Their processors may differ, so the control is the same 12 machines as four separate clusters.
2. Do the promises hold when hosts are partitioned, and when they lose the writes that they have not synced?
3. Does the 600 ms election timeout hold with real network delay, and with a disk per coordinator?
4. How long does rebuilding a rack take when the network limits it, and what does it cost the pushes?
