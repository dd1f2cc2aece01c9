# Queries of views under faults

## The problem

In the [rehearsal on 240 machines](black-friday-rehearsal.md), a ranking took 91 ms at p50 for 2.3 ms of CPU time. From the leader's failure on, only 58 to 82% were answered.
[View buffers](view-buffers.md) traces the collapse after the cut rack. The metrics show why the refusals began 25 s earlier:

| Seconds of the run | 240 to 250 | 260 to 270 | 270 to 280 |
|---|--:|--:|--:|
| Refused queries a second | 93 | 2,876 | 1,984 |
| Of those, because a view was unreadable | 12 | 9 | 78 |
| Queries a second that passed the concurrency limit | 5,053 | 2,303 | 4,081 |

For 8 s, nearly every query took 2 to 4 s. The new leader was saturated: its code was not compiled yet, and its host lost a core to other tenants.
Queries needed it for their snapshots, and again for the commits that a follower did not have yet. Each slow query shrank the concurrency limit of its node, down to 8.
At 21 queries a second, that limit refuses as soon as they take 0.4 s. **So idle nodes refused queries because others were waiting.** The merges that began at 250 s
then kept the latency above that value.

## The changes

| Commit | Change | Its own gain |
|---|---|---|
| 5c25697c2, 3754f1acc | The limit stays above the queries that have 150 ms of CPU time per thread and fit the memory | About 60 waiting queries on such a node instead of 8, by calculation. Not measured alone |
| d8783531d | A snapshot has the last commits of a view, and the scan request passes up to 128 on | Up to three of seven round trips. On 120 nodes, 0.05% of the scans still waited for commits; before, each did whose snapshot was newer than the last poll |
| 200727830 | Each tablet flushes its generations independently, and may lag by 16 | See the paused replicas below |
| 9c322ab5e | One node computes a lost commit for all tablets. Replicas may lack 2,000 deltas instead of 128 | 300 lost commits on 24 simulated nodes take at most 330 scans instead of 300 per replica, and discard no buffer |
| 9c322ab5e | Summaries are computed beside the adding of deltas | They were 43% of that thread, in steps during which queries had to add the deltas. Not measured alone |
| dc56ac6af | A quickselect finds the thresholds of summaries | A slice of 2,600 groups takes 0.39 to 0.53 ms instead of 0.72 to 0.82, and one of 16,000 takes 1.0 to 1.4 instead of 1.5 to 1.7 |
| 818cf84b8 | A ranking searches up to 4 MB of deltas before it adds them | Adding was half of the rankings' CPU time on 16 machines. Not measured alone |
| 0923e0f86 | A scan fails at once if all its replicas are dead | See the paused replicas below |

The first floor of the limit ignored memory. Queries then passed it only to wait for a permit until their timeout. At 2,500 rankings a second on three cold nodes with four shared cores,
it answered 372 a second, against 509 without a floor, in one noisy run each. That overload was not repeated with the final floor.

### Other ways to learn the commits

| Option | Why it was not built |
|---|---|
| Each snapshot has all of the last 128 commits | The leader would send 16 MB/s. It sends only the new ones, and each node joins them. |
| Replicas poll every 10 ms | 16,000 requests a second, and followers still lag. |
| Loaders announce their commits | That doubles the 160 messages of a push, and a snapshot can overtake them. |

### Both buffering replicas of a tablet are paused

Nine nodes with heaps of 700 MB had three buckets, 30 pushes and 40 rankings a second. The pause lasted 50 s. Each row is one run on six shared cores, which were
saturated in the first two and not in the third. So the times are not comparable, but the counts of flushes are. All answers were exact. In the third, the table answered for that tablet once the nodes counted as dead.

| | Flushes a second, late in the pause | Answered in its second half | In the 20 s after it | In the next 15 s |
|---|--:|--:|--:|--:|
| Before | 0 | 40% | 15% | 21% |
| Independent flushes and shared scans | 0.4 to 0.5 | 73% | 49% | 27% |
| Also failing at once | 0.2 to 0.4 | 100% | 77% | 99% |

A comparison on a quiet machine is void, because one of its runs paused two nodes that shared no tablet.

## 120 machines

At 7a3e581eb, with half of the load and many other changes, at least 99.7% of the rankings were answered through each fault of the rehearsal. No tablet was flushed from its base rows.
Their p50 was 42 to 72 ms, and 148 during the file load. Their p99 was 0.55 to 1.5 s, **against a target of 100 ms.**

| Without faults | p50, in ms | Share over 128 ms |
|---|--:|--:|
| The snapshot | 16 to 32 | 13% |
| From there to the first rows | 8 to 16 | 2.4% |
| Of that, on the replica | 2 to 4 | 1.8% |

- **The snapshot is the largest step.** Under the second leader, it took 8 to 16 ms, and 2% took over 128.
- **The tail on replicas follows their hosts.** Late in the run, a scan needed about 1 ms of CPU time. 9.8% took over 128 ms on nodes that shared their two processors with the network's tunnel, and 0.7% on the others.
- A wrong guess was that queries wait for the slowest of all loaders' deltas. Only 1.2% of the scans waited for a delta. During the rack's failure 5% did, for up to 2 s.
- 21% of the rankings missed their summary in the first 20 s of a day, 4 to 9% in the next 20, and 0.5 to 2% later. On 16 machines, a store has a fifteenth of the rows, and 28 to 73% missed. The probable cause is that
  its top products still change faster than the summary allows.

Giving the scans of views, or also their event loop, the priority of pushes changed less than the noise of four alternations on one machine. It was not kept.

## What remains

1. Each lost tablet still scans the base rows by itself. By estimate, a restart of all nodes at the full rate would lose generations faster than ten such flushes at a time restore them.
2. Two replicas that return after a long pause at a low rate compute their missing deltas, although the leader flushes those from the base rows. That doubled the CPU time for 25 s in the run above.
3. While a tablet has no majority, its queries read the table whatever its size, limited only by admission.
4. A scan changes threads four times on its replica, and a ranking shares a lock with the adding of deltas.
