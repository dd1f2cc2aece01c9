# A majority of an even number of voters

## Problem

MicroRaft 0.9 commits entries and confirms reads on 2 of 4 voters. That intersects every election by 3 of 4, so it is safe
while the members stay the same. A change by one member also needs it to intersect the elections of the next list, and 2 of 4
can be disjoint from 3 of 5 and from 2 of 3:

1. Leader A of {A, B, C, D} appends the promotion of E, and is cut off before it sends that entry.
2. B wins with the votes of C and D, loses D before its first entry, and commits on B and C.
3. D reaches A and E, and elects A under the list of 5. Both sides commit.

A review of the library's source found this, and a scripted run lost acknowledged entries in 19 of 20 seeds (4 to 5 voters) and
20 of 20 (4 to 3). Every growth from 3 to 5 and every replacement in a group of 5 passes through 4 voters.

The [restart rule](coordinator-restart-rule.md) already allowed for commits on half of the voters. The wrong guess was that a
library which offers both this optimization and member changes had made them safe together.

## Options

| Option | Outcome |
|---|---|
| Replace the class that computes the quorum | Not built. It is final and reads no setting, so this is a fork. |
| Withhold acknowledgements until a majority has sent them | Not built. One message carries the match index, the read round and the flow control number, and the leader's own sync is no message. The filter would repeat much of the leader. |
| Change two voters at once | Not built. It needs joint consensus, and leaves groups that are configured with 4. |
| List one more voter that never answers | **Built**, as `PlaceholderVoter`. The majority of 2n + 1 is the majority of 2n, so elections are unchanged, and the library has no even count to optimize. |

The placeholder enters through the library's public model factory, in the entry that changes the real count. It is never
stored or sent, so it needs no feature level. A 0.1.0 leader still commits on half, so the restart rule still asks all 3 peers of 4.

## Why 100,000 seeds missed it

The failure needs two partitions that each start within one message delay, about 0.3 ms, of a particular message.

- **The cluster simulation**, which ran the 100,000 seeds, has 5 coordinators in a fifth of its seeds, and reaches 4 voters
  only there. It injects about 18 faults per seed, of 24 kinds, a second or so apart, and aims two thirds at nodes. By
  estimate, a fitting partition falls into one such window in under 1 of 100,000 changes, and two are needed in a row.
- **The consensus simulation** did change members under partitions, in a third of 4,000 seeds, but also at random times.
- **No test asserted the quorum itself.** The checkers saw only divergence, its rare consequence. A commit on 2 of 4 was no failure.

More seeds would not have helped. `MembershipScenario` starts its random partitions at protocol events instead: when a leader
first sends a member change, or the first entry of its term. It scripts no roles and no order. `QuorumTest` asserts the quorum.

| Code | Seeds of `MembershipScenario` with a safety violation |
|---|---|
| Without the placeholder | 27 of 200 |
| With it | 0 of 500 |

A test keeps the scenario effective: it lets the placeholder acknowledge entries, and requires a violation.
