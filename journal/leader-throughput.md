# The leader's time per push

## Problem

On 240 machines, the leader's one event loop saturated at 8,000 pushes a second, and latency then grew to 8 s. The target of 20,000 leaves
that loop 50 µs per push.

## Method

Three coordinators and 240 lightweight nodes ran on one machine, with 4,000 pushes of one tablet in flight. The figures are the CPU time of
each thread per push, at saturation. **The machine had a load of 2 to 9 per core from other work,** so the rates meant little, from 2,500 to
13,800 a second, and the times vary by a third. They are ranges over all runs.

## Profile

The loop took 122 µs: 58% applied entries, 17% handled requests, 7% was in sockets, and 4% in syncs. Within that, RocksDB lookups took 8%, its writes 7%,
the sorted maps of pending writes about 12%, and the codec 12%.

| Step | Leader's loop, µs | Other threads of the leader, µs | A follower's loop, µs |
|---|--:|--:|--:|
| Before | 121 to 160 | | 70 to 110 |
| Syncs on a worker (b60004df), and the store's changes (b1c57141) | 95 to 128 | Store 20, log 3 | 48 to 68 |
| Sockets and codecs on a second loop (fe2f0991) | 55 to 89 | Sockets 48 to 79, store 15 to 35, log 2 | 40 to 63 |

The two changes of the second row were not measured apart.

- **The store.** Hash maps replace two sorted ones, and a thread sorts and inserts each 512 keys. Counters and ID reservations are encoded once per
  entry. A transaction that opens and commits in one entry is never written. A label that the reservation found absent is not looked up again.
- **The second loop** costs CPU time in total: at 5,000 a second, the leader's two loops took 186 µs, where one had taken 150. Each request and each
  answer wakes a thread. Coordinators have idle cores, so we took that.
- **ID ranges** have up to 8,192 IDs instead of 1,024, because reservations wait while the next range commits.
- **Ranges of binding records** took 8% of the loop afterwards, and are now changed once per run of records. The gain was not measured.
- **Overload.** The second loop refuses new pushes while 2,000 commands wait. The runs above exceeded that, and retried. A run that offers twice the
  capacity without waiting was not made.
- **Expiry** deleted at most 2,000 labels and 8,000 history records a second. It now continues at once after a full page. Its cost at 20,000 pushes a second was
  not measured: the sweep visits about five labels for each that it deletes.

## Tried, and failed

- Deeper inlining gave 108 and 126 µs, and with type speculation 93 and 112, against 153 and 161 under a much higher load. That is within the noise, and
  speculation costs recompilation at each election, so the flags are unchanged.
- At a load of 10 per core and with the memory exhausted, two runs of the new code ended during their warm-up, because a reservation had expired before its
  commit arrived. The old code survived beside them. It did not recur in a repeat, and the cause was not established.

## What stands in the way

[push-batches.md](push-batches.md) continues from here.

At 55 to 89 µs, the limit is 11,000 to 18,000 a second on this machine, so **the target is not shown**. The second loop is now as busy as the first, and half
of it is `send`. What remains of the first is flat: bindings 14%, labels 16%, the codec 15%, and pending writes 12%.

- A node that held its own range of IDs would need no reservation. That would halve the second loop's work, and take 13% from the first.
- Batching a node's requests was not built. At 83 pushes a second per node, two share a message only after a wait of 12 ms.
- A label is still looked up on the ordering thread, once. With a billion labels, that can be a disk read; it was not measured.
- A push with late rows in 400 partitions no longer copies their versions, but still writes a record for each. Its cost was not measured again.
