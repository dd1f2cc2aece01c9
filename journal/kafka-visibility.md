# Why Kafka records were visible late, and what idle jobs cost

## The problem

On 240 machines, 1 GB/s held, but records were visible after 665 / 12,378 ms (p50 / p99), against a target of 1 s at p99. The clients' logs of that run
show four separate causes.

| Evidence | Cause |
|---|---|
| Answers to a client's polls were 250 to 450 ms apart at the median, and 0.7 to 1.9 s at p99. | The driver. It sent one `SHOW ROUTINE LOAD` at a time, and each created an admin client on a cold node. In a later run on 16 machines, one poll waited 16 to 27 s for a paused node, which looked like a median of 3 to 10 s while the nodes kept loading. |
| In the job with a median of 9.7 s, even the fastest record of each 3 s took 1 to 10 s. | All its tasks at once, so probably its producer or broker. The log did not have the time of the append. |
| In about six jobs, the fastest records took 0.2 s while the slowest twentieth took 3 to 12 s. | One late task. The balancer moved a partition only from a task with 1.25 times the mean of the *loaded* records, and a late task loads fewer. |
| 85 of the nodes loaded nothing, and others up to 19 MB/s. | Each job shuffled the nodes by itself. |

Reading the settings showed a fifth: a consumer's socket buffer was 64 KiB, which allows 6 MB/s at a round trip of 10 ms, and a task needed 4. That was changed
without a measurement, because the local kernel cannot delay packets.

## The changes (c70e0d61, 6ac03c85)

- The driver's polls overlap, and use a statement that contacts no broker. Its report separates the producer's time.
- A task measures its own delay: once a batch that reached the log's end has committed, no invisible record is older than that batch. That needs no clock of a producer.
- Partitions move from a late task to one that is in time. A late task on a node that the heartbeats show as slow loses all at once.
- New tasks go to the nodes with the fewest busy tasks of any job.

Eight nodes, the broker and the driver shared four or five cores of a machine that ran other tests. There were 32 partitions, 24 MB/s and four pushes a second. From the
second row on, two nodes shared one core with 14 busy loops. Each column is one run, with its own driver, and the machine was busier during the first.

| Visible after, p50 / p99 ms | Before | After |
|---|---|---|
| No slow node | 225 / 437 | 161 / 292 |
| The first 10 s with two slow nodes | 920 / 2,756 | 179 / 1,558 |
| The next 20 s | 1,088 / 5,786 | 162 / 282 |

The first row's gain is the driver's: the new servers under the old driver had 231 / 452, against 178 / 325 under the new one. The other changes were not measured apart.
A batch's mean was 204 ms of fetching, which is the interval, and then 7 for encoding, 2 behind the previous commit, 6 for the begin, 8 for the write and 6 for the commit.

Two earlier pairs of runs started the slow nodes at an unknown time, on a machine with twice as many runnable threads as cores. Their worst phases had 2,321 / 16,384 and
3,507 / 22,747 before, and 222 / 880 and 187 / 3,148 after. The first 25 s of cold nodes had a p99 of 1.6 to 10 s with either code.

## What failed, and what was not built

- At first, any task that was not late could take a partition. After a cold start, every restarted task looked punctual, and partitions kept moving. A task must now have been
  in time for several seconds, and nothing moves while all are late.
- Slow nodes at first got no task at a job's start. Compiling nodes look slow, and each later move to one restarts another task. They now only come last.
- A begin that overlaps the fetch would save 6 ms here, and would abort a transaction whenever a topic becomes idle.
- The onset still exceeds a second: lateness takes 2.5 s to establish. A shorter window would move partitions at each cold start.

## Idle jobs

Each job had a consumer on up to five nodes, each with two threads and an admin client, and every poll of the leader repeated every job. Now an idle task has no consumer,
one request watches all idle partitions of a node, admin clients are shared, and a poll omits running assignments. Assigning no task to an idle job would have been simpler
for the nodes, but waking it through the leader takes about 2 s. While the broker stalled, each retrying task still held a consumer's thread, about 500 on
each node. A task now starts that thread only after the broker has answered its first request.

| Three nodes, three partitions a job | No job | Before: 100 jobs | After: 1,000 jobs |
|---|--:|--:|--:|
| Nodes' cores, without compilers | 0.02 | 0.69 | 0.19 |
| Nodes' threads | 97 | 904 | 119 |
| Connections to the broker | 0 | 1,400 | 6 |
| The broker's cores | 0.02 to 0.07 | 0.50 | 0.16 |
| The leader's cores | 0.04 | 0.02 | 0.03 |
| Log entries in 10 s | 1 | 1 | 1 |
| The first record is visible after, median and maximum of 30 | | 0.15, 0.70 s | 0.42, 0.64 s |

When a node was killed and all 1,000 jobs then got records at once, the other two needed 42 s on three shared cores, and some requests of the shared admin client timed out.
So 1,000 jobs that are all busy need more nodes than that.
