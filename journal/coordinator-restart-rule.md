# The restart rule for coordinators

## Problem

A coordinator may restart with an old or empty disk, and cannot tell. Raft assumes that nobody forgets a vote or an
acknowledgement. With 3 members, asking both peers for their term and log position is enough. With 5, a restart must
work while one member is dead, and asking 3 of 4 peers is not enough:

1. A acknowledges entry X to leader E, and loses its disk.
2. A asks B, C and D. None has X.
3. B receives X, and E commits it with {E, A, B}. A, C and D can now elect a leader without X.

The same sequence with a vote gives two leaders in one term.

## Options

| Option | Outcome |
|---|---|
| Require 4 of 5 in any quorum with an unconfirmed member | Not built. MicroRaft counts commit quorums in private methods, so this needs a fork. |
| Force a new term at each restart | Not built. It costs an election per restart, and a candidate's forgotten term has no upper bound that the peers know. |
| Attach a vector of incarnations to every message | **Built.** In step 3, B's acknowledgement tells E that A restarted, and E discards A's. |

The vector needs only a filter in front of MicroRaft, and gives one rule for every group size: ask n - q + 1 peers, where
q is the smallest quorum. For even n, MicroRaft commits on n/2 members, so a group of 4 must ask all 3 peers. A side
effect is that votes need not be stored, because every start counts its term as voted.

## Evidence

Each seed has 150 fault or repair steps, with one old, empty or corrupt disk at a time. A third of the seeds also change
members. "Without the rule" wraps the RPC endpoint so that peers report term 0 and an empty log.

| Run | Seeds with a safety violation, 3 members | 5 members |
|---|---|---|
| Without the rule | 89 of 300 | 16 of 300 |
| With the rule | 0 of 2,000 | 0 of 2,000 |

A directed test covers the sequence above. It fails if the leader keeps the restarted member's match index.

## What the first version got wrong

Its first 1,300 seeds had no safety violation, but some never made progress.

- **Cluster creation (15 seeds).** Two members started the log while the third had not yet initialized its disk. One lost
  disk then looked like two. Now a member first initializes its disk, and is then admitted by the ordinary rule.
- **Learners (1 seed).** A learner had the longest log, which became the minimum position, and no voter could reach it.
  Only voters count now.
- **A bit flip during creation (2 of the next 4,000 seeds)** blocked it forever. An intact peer with an empty log now
  shows that there was nothing to lose.

## The steps of a start

Every starting coordinator assumes that it has forgotten an entry or a vote.

1. It picks a new *incarnation* number, and announces it to enough peers that every quorum contains one of them. Each
   syncs the number, and replies with its term, last log position and member list. Peers with empty or damaged disks
   do not count. The member list of the most up-to-date reply decides who the peers are.
2. It adopts the highest term, as already voted.
3. It takes part in no election of a candidate, itself included, whose log ends before that of a voter that replied.
4. Every Raft message carries all incarnations that its sender knows. A leader or candidate that learns of a new one
   discards that member's earlier acknowledgements and vote before it counts the message.
