# Checks before release 0.4.0

**Question:** did the work since 0.3.0 bring back a fixed bug, or break stored data?

| Check | Result |
|---|---|
| 224 reproductions of earlier bugs | 182 passed on a8de0037 on an overloaded machine, and 207 after one fix and repetitions on later commits. |
| 5,000 simulation seeds | All passed on a8de0037. On 8dec5be1, two shards of 1,000 hung. Those passed with b7044144. |
| 401,964 log entries of 0.3.0's tests | They replay to the same state, apart from the wording of two refusals. |
| The archives of 0.1.0, 0.2.0 and 0.3.0; an upgrade, a rollback and finalizing under load | Passed |

Of the 17 reproductions that still fail, nine failed with 0.3.0 for known reasons. Seven expect behavior that changed on purpose, such as clusters that mix with 0.1.0.
That of LOSS-9 reads the last column of `SHOW TABLETS`, which has moved; a corrected copy passed once, and timed out once.

## What they found

- **An endless loop.** Over its memory limit, a replica of a view discarded each delta that it had computed, and requested it again at once. That blocked its event loop. Now the next tick sends
  that request. Only seeds outside the suite showed it, so seed 2188 is in the suite.
- **LOSS-40 had returned.** A `DELETE` measured one byte per column more than in 0.3.0, so the replay of an old log could undo one at the size limit. Its test shared the mistake.
- **PROMISE-8 had returned.** A Kafka task on a slow link went idle before its response had arrived.
- `SHOW ... WHERE a != b` compared with the text `b`. It is refused now.

Among the new features, the worst time on untuned inputs was the first scan after partial updates of all 200,000 keys of a table: 7.3 s, against 0.07 s afterwards. It is a [known issue](../docs/known-issues.md).
