# Unreachable and slow leaders

All times are virtual, from `UnreachableLeaderTest` and `SlowMemberTest` with seed 1.

## A leader that nodes cannot reach

Raft replaces only a leader that its peers cannot reach. The [promise check](promise-check.md) measured 1.75 to 2.24 s when
no node reached the leader, which transferred its leadership after 2 s without heartbeats. If some node still reached
it, the others stalled for the whole fault.

| Option | Result |
|---|---|
| A shorter silence before the transfer | Not built. It cannot go below two heartbeat intervals, and does nothing for a partial partition. |
| Followers forward every request for the leader | Not built. Clients would stay on a former leader without knowing, and that is often the member with the slow disk. |
| Clients ask for a relay, with a frame kind of its own | **Built.** The first command takes 742 ms in both cases, and later ones 1 ms. |

The transfer could not be removed, because the leader calls nodes to run file loads. It now needs no timer and no state
across terms: relayed heartbeats prove that nodes are up, and name a successor that they reach.

A later promise check dropped all packets to the leader's port. It kept its quorum over the connections that it had opened,
but relays used another connection, so requests waited 2.0 s for a transfer, whose timer came back. Relays now use Raft's
connection: either that works, or the followers elect another leader. On real processes, the slowest request of three such
faults took 0.94, 1.33 and 0.60 s. The second was an election.

The transfer without any relayed heartbeat then looked unnecessary, but one case still needs it: the nodes reach only a follower
that is itself cut off from the leader. No relay arrives, and the leader keeps its quorum. The price is one needless transfer when
all nodes stop. `UnreachableLeaderTest` covers both.

## Elections without a failure

Elections had occurred on a saturated disk and after a restart of all coordinators. Simulated syncs took no time, so the
simulation had never shown them. Once a sync or an applied entry could block the event loop, it showed four causes.

1. **A vote costs four syncs**, for two copies of the metadata and their directory. From about 140 ms per sync, every
   candidate timed out before its voter answered.
2. **A leader resigned after 600 ms without a quorum**, for example while both followers took a snapshot.
3. **A new leader applies the whole log in one task** after a full restart, and sends no heartbeat meanwhile.
4. **Members that started together time out together**, and split the vote.

| Scenario, 100 commits | New terms before | After |
|---|---|---|
| All syncs take 50 to 100 ms | 0 | 0 |
| 100 to 200 ms | 101 | 0 |
| 200 to 400 ms | 0 | 0 |
| Only the followers' take 200 to 400 ms | No leader for 30 s | 0 |
| Only the leader's take 1 s | 2 | 1 |
| The leader is killed; syncs take 50 to 100 ms | 8 | 1 |
| 100 to 200 ms | No leader for 30 s | 1 |
| 200 to 400 ms | No leader for 30 s | 3 |
| Each member stalls for up to 500 ms at a time, 80% of the time | 0 | 0 |

A shortage of CPU time was no cause, because the Raft clock already omits a member's own stalls. A leader that alone gets no
CPU time for 600 ms is still replaced, because it cannot be told from a paused one.

| Option | Result |
|---|---|
| Sync on another thread | Not built. MicroRaft's store interface is synchronous, and a leader with a hung disk would then keep its leadership. |
| A longer fixed timeout | Not built. It would slow every failover. |
| A leader waits longer only if it lost its quorum in the last 30 s | 12 terms with slow followers, whose snapshots were just over 30 s apart. |
| A leader always waits 4.8 s; followers and candidates scale their timeouts by their own task durations | **Built.** A replaced leader then answers heartbeats for longer, so clients no longer take those answers as proof of leadership. |

## A leader whose process ends

Commits stopped for about 720 ms after SIGKILL, as after SIGSTOP, although the kernel closes a dead process's
connections at once. Since d5ab741, a follower whose connection to the leader closes lets its last heartbeat expire and asks
for pre-votes. Members that still hear from the leader refuse, so no clock and no single connection decides.

| Problem | Solution |
|---|---|
| All followers see the exit together, and would split the vote. | They start 5 ms apart, in the order of their names. |
| The follower with the longer log asks first, is refused, and would wait 300 to 550 ms. | It asks again when the other one asks it. |
| Clients probe every 100 ms. | A follower holds each probe for 200 ms, and answers when it is elected. |
| Members that started together also check their timeouts together. One granted a pre-vote and started its own 0.1 ms later; the split vote made that failover 969 ms. | A member that grants a pre-vote waits 100 ms before its own. A whole timeout would let a member that cannot win block the others. |

Faster probes exposed a wrong assumption. A client skipped the check of the leader's log if the same address had answered within 600 ms.
In `OldCoordinatorDisksTest`, the coordinators restarted on old disks within that time, and a node read an older log. A closed connection
now always causes the check.

Longest gap between commits on real processes, with 50 clients, 3 coordinators and 4 nodes on 8 vCPUs:

| Fault | Before (06d71b1, one run, another machine) | After |
|---|--:|---|
| SIGKILL | 718 ms | 78, 87, 87, 91, 110, 176 ms |
| SIGSTOP | 720 ms | 695, 696, 701 ms; 672 to 771 ms in four runs with other batching rules |
| SIGKILL with 4 clients, on an overloaded machine | | 248, 251 ms |

Each of the first nine faults took one term. The changes were not measured separately.
