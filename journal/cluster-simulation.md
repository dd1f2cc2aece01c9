# The whole-cluster simulation

## The first failures were the simulation's own

The first 30 seeds had 2 failures, and 200 seeds after that fix had 3. With two later ones, they had three causes:

| Cause | Change |
|---|---|
| A node exits when its disk returns an I/O error during start-up | A supervisor restarts it, as in production |
| A crash was armed on a stopped process, and fired after the faults had ended | The process is started first, so it crashes during recovery |
| Bit flips destroyed both copies of a node's or a coordinator's identity; the process then asks for an empty directory | Bit flips spare the second copy. The operator's step is not simulated |

None was a wrong answer.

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
