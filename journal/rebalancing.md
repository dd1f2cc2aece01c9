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
