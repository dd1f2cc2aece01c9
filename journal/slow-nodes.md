# Work leaves slow nodes

## Problem

[On 240 machines](black-friday-rates.md), ten hosts received 85% of the slowest pushes with views. Nothing moved work off them. Three mechanisms each
saw too little: a suspicion lasts 2 s and needs a late request, a node asks a given replica only every few seconds, and the [refusal by a slow
receiver](slow-receivers.md) rarely applied. Slowness persists: a node's mean latency in one half of a phase of 25 s correlated at 0.58 with the other half.

The logs also bound the gain. Without views, omitting the 10, 24 or 60 slowest receivers gives a p99 of 447, 422 or 390 ms instead of 536, and
hardly changes the median.

## The signal

A node averages the delay of its tasks over about 5 s: the time from submission to completion on the event loop, less the task's CPU time, or for a sync,
its running time. Heartbeats carry that to the leader, and their responses list the nodes whose *slowdown*, (delay + 4 ms) / (median + 4 ms), is at least 1.5
(7fa01c39). Every chooser gives such a node the share 1 / slowdown² (ca79b2b8).

| Option | Outcome |
|---|---|
| Stolen time, or the kernel's pressure figures | Not built: they miss collection pauses and a node's own queues, and need Linux. |
| A probe task on a timer | Not built: it would wake idle nodes, and a short task is scheduled sooner than a parse. |
| Counting the time of syncs | Rejected: in a quiet cluster, the three replicas of the one active tablet would be slow. |
| Avoiding a slow node entirely | Rejected: it would have no samples, and its load would reach its neighbors at once. |
| Each client measures the nodes | Rejected: one of 32 clients reached a given node every 11 s. So every response names all slow nodes. |
| A redirect before the body | Rejected: `curl` does not follow one by default, and nodes behind a proxy are unreachable. |
| A refusal by the slowdown | Rejected: the only busy node of an idle cluster is slow too, so a script with one URL would get errors. |

The old refusal is deleted. It closed the connection during an upload, which is the likely cause of `CONNECTION_FAILED` without a fault. **A plain HTTP
client that ignores the header keeps sending a slow node its full share.** A node with only a slow link was
not detected until [heartbeats reported that too](slowest-requests.md#a-queue-that-pacing-kept).

## Gains

Twelve nodes had two cores each, three views, 50 pushes of 1 to 20 MB and 200 rankings a second. Ten busy loops then shared the cores of one node. Ranges are over
three alternating runs, in ms. The first 14 s include the time until the node is known to be slow; the last row is the following 10 s.

| One node starved | Push p90 | Push p99 | Query p99 | Failed attempts | Pushes on that node |
|---|--:|--:|--:|--:|--:|
| Before | 58 to 98 | 3,288 to 4,874 | 2,905 to 3,980 | 55 to 90 | |
| Tablets, scans and clients avoid it | 50 to 74 | 129 to 832 | 47 to 376 | 0 to 3 | 0.9 to 1.4% |
| Only tablets and scans do | 81 to 118 | 1,342 to 3,041 | 527 to 590 | 0 | 7 to 8% |

Without the busy loops, pushes had p50 32 to 34 and p99 83 to 100 before, and 31 to 62 and 88 to 191 after; in the slowest of those runs, the host withheld a
tenth of the processors' time. The choices of tablets and of scans were not measured apart. The second and third rows include the overlap below.

A first attempt to starve a node failed, because Linux gave its session as much weight as that of all busy loops. With a memory of 3 s and a prior of eight
samples, a starved node's slowdown swung between 1.8 and 6.4 as its work left and returned, so those became 5 s and three.

The header also names silent and dead nodes (5546725e), and the benchmark's clients skip a node that gave no response (3a9012e8). Before, they kept sending to a
failed rack, and p99 was their timeout of 10 s. That gain is not measured. Requests of the first 2 s still wait for their timeout.

## The median

On 240 machines without views, by the size of the push, in ms at the median:

| MB | From the last byte | Write | Commit | The rest: socket buffers and the client |
|---|--:|--:|--:|--:|
| 1 to 2 | 80 | 16 | 19 | 28 |
| 4 to 8 | 98 | 27 | 20 | 31 |
| 32 to 50 | 99 | 44 | 20 | 17 |

The rest was 20 ms on the quickest clients and 74 on the slowest, so it is mostly theirs. In profiles with views, two fifths of the main event loop sent, received or
copied bytes, and no other function had over 7%.

| Change | Result |
|---|---|
| The last round of a load does not wait for the earlier one (cd251b75) | For 21 MB at 1 and 2.4 Gbit/s on loopback: 7.0 and 13.2 ms, against 11.8 and 17.1, in the one run of each build whose host was quiet. The other four took 8.2 to 41 ms before, and 17 to 49 after. So the gain is not shown. It saves a round trip and a sync where those are slow. |
| Slices of 0.1 ms for event loops and log threads; also `SCHED_BATCH` for workers | Not kept. Medians of 24.4 and 23.8 against 26.1 in the quietest run of six, and either sign in the others. |
| Queries at nice 12; also views at nice 4 | Not kept: 29.9 and 25.3 in that run. |
| 16 entries in flight, 15 pipelined, or an entry every 2 ms | No gain. With every member paused half of the time, for 10 ms on average, simulated commits took 19.2 / 66 ms, and 19.2 to 20.7 / 65 to 70 with these. |

**The commit's tail is the leader's host.** Its median was 11 to 20 ms in most periods of 2 s, and 65 and 42 ms in the two during which the leader lost 1.9 of its four
processors to other tenants while it used 0.9. A commit needs about ten wake-ups there. The leadership is not moved for that: four of the five hosts lost over a
processor at times, and a transfer interrupts all pushes.

Still open: a push of up to two chunks is not [shortened](row-path-one-pass.md#the-wait-after-the-last-byte), so one thread encodes up to a whole chunk after its last byte.
Splitting it would add segments and view deltas, and was not tried.

## A leader's first term

A first leader loaded about 450 classes in its first second, two thirds of them lambdas, which loading the classes in advance would not link. Each member of a group
now leads a scratch cluster in memory at its start (a39926dd). Three coordinators and 240 lightweight nodes shared four contended cores, at 667 pushes a second, and
the leader was paused after 13 s. Four alternating runs, in ms:

| | Classes | Election | Longest gap | Slowest push |
|---|--:|--:|--:|---|
| Before | 446 to 458 | 674 to 932 | 897 to 1,465 | 1,359, **1,519, 2,017, 2,565** |
| After | 119 to 130 | 630 to 684 | 812 to 887 | 1,067, 1,137, 1,240, 1,318 |

The election is probably earlier because fewer tasks of a cold follower extend its timeout. On eight cores of their own, 11 of 12 takeovers were already under 1.5 s
without the warm-up, and took 0.9 to 1.0 s when the host was quiet.
