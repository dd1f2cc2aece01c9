# The whole-cluster simulation

## The first failures were the simulation's own

The first 30 seeds had 2 failures, and 200 seeds after that fix had 3. With two later ones, they had three causes:

| Cause | Change |
|---|---|
| A node exits when its disk returns an I/O error during start-up | A supervisor restarts it, as in production |
| A crash was armed on a stopped process, and fired after the faults had ended | The process is started first, so it crashes during recovery |
| Bit flips destroyed both copies of a node's or a coordinator's identity; the process then asks for an empty directory | Bit flips spare the second copy. The operator's step is not simulated |

None was a wrong answer. An independent review of these and of two changes to the consensus tests found:

| Change | Verdict |
|---|---|
| The supervisor | Too weak: a failing disk must keep the process up. It would also have hidden a node fenced by the delayed registration of its previous run. Removed; a starting node now retries, and registration is a compare-and-set |
| Starting a process before arming its crash | As strict: it adds crashes during recovery |
| Sparing the second identity copy | Too weak: that copy was never corrupt. Removed; the operator's step is simulated, and allowed only after flips of both copies |
| Disarming crashes before the consensus progress check | As strict: an armed crash is a fault, and progress is promised after faults end |
| An old instead of an empty disk in the forgotten-acknowledgement test | Right, and it fails if the leader keeps the acknowledgement. With an empty disk the entry was acknowledged in 5 of 6 seeds, because the new incarnation number is not yet above the old one. That is safe, and a second test now checks that the entry survives |

A second independent review checked that simulated operator's step (commit 8ba810f) against the durability and no-gap
promises. **It is as strict as both demand.** Bit flips reach only the one node and the one coordinator whose disks may
be emptied at any time anyway, so the wipe adds no second lost disk. No check of answers or progress is relaxed after it,
and an exit after a flip of only one copy still fails the run. The condition for a permitted exit had two weaknesses:

| Weakness | Change |
|---|---|
| It accepted any error with the word "empty", including a coordinator's refusal of another cluster | It now requires the error for a lost identity. The fixed 30 seeds pass |
| Flips are remembered for the whole run, so a process that never repaired the first copy would be excused after a flip of the second | Unchanged, because an old disk can restore a flipped copy. Two directed tests now alternate flips and restarts; both passed when first run |

A later change made the two-phase client abort by ID, after its own delayed abort by label had hit its next attempt. Review
rejected it, because some connectors have only labels. The node now drops such a request if its client has disconnected.

## Random faults did not catch a commit on one acknowledgement

| Broken build | Failing seeds |
|---|---|
| No label check | 3 of 3 |
| Read across a gap | 9 of 10 |
| No fsync | 10 of 30 |
| Commit on one acknowledgement | 0 of 50 |

The guess that independent partitions, power losses and empty disks would expose the last one was wrong. The loader still
sends to all replicas, so the load has a single copy for about a millisecond. A compound fault now slows all nodes but
one, then fails the power everywhere and empties the fast node's disk. That is within the durability promise, and the
fixed set of 30 seeds detects the defect with it.

## Cost

200 seeds in one JVM took 0.87 CPU-seconds each, JIT compilation included, on a saturated 8-core machine. The target was
0.2. A seed averaged 138 labels, 18 faults and 52 checked reads. In a profile of 1,322 samples, 39% were inside the
reflective record codec, which makes it the first thing to optimize.

That figure misled. In a run of 30 seeds, 59% of all samples were the JIT compiler. Every reload of a coordinator's state
derived its codecs again, with new method handles; sharing them per class cut derivation from 14% to 2% of the simulation's
thread. Encoding was left alone. 120 seeds then still took 1.09 CPU-seconds each, but 100,000 in one JVM took 0.167.

## 100,000 seeds

At commit 33323f9 they took 11 minutes on 26 cores: 1,840,511 faults, 13,547,829 labels and 4,786,425 checked reads. There
was no wrong answer. 41 seeds missed a progress deadline, and 14 of them were replayed.

| Seeds | Cause | Fix |
|---|---|---|
| 37, of which 10 replayed | Gaps, lag or moves remained. The first guess was a checkpoint blocked by a failed fsync. In fact rebalancing was still refilling the resumed node, at one move per 6 s | A new replica skips the repair delay, and a repair skips the checkpoint interval |
| 1 | A follower downloaded the leader's corrupt checkpoint forever | The follower reports it, and the leader verifies its checkpoint |
| 2 | An empty coordinator wrote one copy of its metadata, which was then corrupted; it waited for an operator | That counts as an empty disk |
| 1 | A delayed probe gave two restarting coordinators a higher incarnation of the third than it had, so its replies never counted | Probes carry all known incarnations |

With two-phase loads added, 3 of 2,600 seeds at commit af612a2 committed another transaction than the client had prepared.
In each, a request that had timed out began and prepared a transaction seconds later, when the label was free again. A node
now aborts a transaction whose client had disconnected when it began. A duplicated begin message could likewise have opened
a transaction for the client's next load to join, so an explicit begin now needs a second command from its live request.

## 100,000 seeds again

At commit 6a61669, with two-phase loads, schema changes and membership changes, they took 19 minutes on 24 cores:
1,836,722 faults, 14,214,437 labels and 5,129,619 checked reads. There was no wrong answer. In six seeds (23209, 41721,
45611, 46210, 71813 and 82279), a two-phase load got no answer while one node stayed paused.

The first guess for 23209 was a lost part, because a disk had been wiped. A trace showed the part whole on two nodes, one
of them paused, and the third never pulling it. A fetch of a part that no responsive peer holds waits 20 s for the silent
one, and such fetches occupied every slot. A fetch now gives up its slot after one second. A directed test fails without
that change, and the six seeds pass with it. The other seeds of this range have not been run again.

## 100,000 seeds with relays and deferred begins

At commit 59e40d4 they took about 16 minutes on 24 cores: 1,884,041 faults, 14,992,003 labels and 6,290,319 checked reads.
There was no wrong answer, but 12 seeds failed.

| Seeds | Cause | Fix |
|---|---|---|
| 50988, 62414, 76928, and probably 97239 | A restarting node ran a file load's merge before it had recovered its disk. The merge's checkpoint saw no live data, and deleted files with confirmed rows | 021afba: a merge is refused until the storage is ready |
| 9950, 27690, 38461, 47273, 59901, 89250 | A two-phase push that had timed out ran after its client had finished, and prepared the free label. Nobody would commit or abort it for three days | 021afba: a push whose client has disconnected aborts before the prepare |
| 93209 | A merge asks the holders that have failed last, but never forgets a failure. Once both had failed, it asked the paused one first, and waited 10 s for every piece | 0c04ac8: an answer clears the failure |
| 16157 | A fault of the test: a stalled duplicate push outlived the database, and the client rejected the true answer `DATABASE_NOT_FOUND` | That answer is accepted, but only after the drop of the database was requested |

The first kind was reported as a missed deadline, although it had lost data. The sign was corrupt or missing files on a node
without a bit flip or a lost disk. I first took it for a loss on real nodes too. It was not: they accept file load tasks only
after recovery, and the simulated ones started their services in another order. Nothing but that order had protected the data.

At 021afba, all 100,000 ran again: 1,884,214 faults, 14,994,194 labels and 6,290,107 checked reads, with no wrong answer. Three
failed: 16157, 93209, and 79734, whose trace shows the same cause as 93209. The last two pass with the change of 0c04ac8
applied to that build. The other seeds have not been run with it.

## 100,000 seeds before the release

At 63b7358, they found no wrong answer, and the three seeds above passed. Seeds 8480 and 28510 stalled. In both, a node stayed
paused after a coordinator recovery. The recovery had voided its incarnation, so the state machine ignored the command that marks
it dead, which the leader logged about a hundred times. Such a node would never have been replaced. 1520e0f accepts that command
for a node's newest incarnation of any epoch.

At 06d71b1, all 100,000 passed: 1,884,557 faults, 14,989,064 labels and 6,295,985 checked reads.
