# What the rebalancer equalizes

## Problem

An added node must take over existing replicas, and the moves must end. New partitions weight nodes by free space.

## Options

- **The same weights for moves.** Rejected by reasoning, without a trial. A move changes the free space that caused it, and
  the source's space returns only after the removal delay, so replicas could move back and forth.
- **Replica counts, with a space guard.** Chosen. Each move strictly improves rack spread, the partition's spread or the
  overall spread, in that order, so balancing ends. A target with under 85% of the source's free space is refused, so that
  balancing does not undo the placement of new partitions.

## Result

With scripted nodes, growing from 4 to 6 nodes ends with exactly 10 replicas of each partition on each node, and nothing
moves in the next 700 simulated seconds. With decommissioning among its faults, the simulation passed 100 of 100 seeds.

The cost: tablets of very different sizes can leave bytes uneven, and a full node is not drained automatically.

## Second design: bytes and write rate

With shared tablets, loads fill one window of tablets at a time, so many are empty and a count says little.

The objection to bytes was feedback: a move changes the measurement that caused it, late. So no node's own total is used.
Heartbeats carry the sizes that changed, at most 128 each. The leader keeps a size and a rate per tablet, and sums them
per node over the placement *after* all planned moves. A move then changes both sums at once, by a known amount.

| Option | Outcome |
|---|---|
| A nominal size for empty tablets, so that one number covers counts too | Rejected by reasoning. Empty tablets would be moved to offset bytes, and the next window would load the nodes unevenly |
| Separate passes for bytes and for rates | Rejected by reasoning. Each can undo the other |
| One sum of squares over both, which every move must decrease | Chosen. Moves that even out a window must not increase it, so all rules together end |

A move needs a difference of 1.5 times its own size, so the reverse move needs a drift of at least that size.

| With scripted nodes | Result |
|---|---|
| 60 tablets of 4 and 60 GB on 4 nodes, over 50 GB apart at equal counts | Within 15 GB; no move in 300 s after an election |
| A fifth node of half the capacity | 120 GB against 240 on the others, within 6 GB; neighboring partitions stay together |
| 12 written tablets that all avoid one of 4 nodes, with a random 0 to 500 MB a minute each | 8 to 10 on each node; no move in the next 30 minutes |

A balanced cluster costs one step per node and minute. All partitions are still visited after an election or a change of
any node. A leader change in the middle of a group's move leaves that group split.
