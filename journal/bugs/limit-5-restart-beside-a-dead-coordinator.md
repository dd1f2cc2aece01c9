# LIMIT-5: with one of three coordinators dead, the restart of another stops the group

**Found by** the developers, as a known issue; reproduced by an independent test, run by a model.

**Symptom.** No load commits until the dead coordinator returns, or an operator runs `recover --disk-is-current`.

**Why no fix is possible.** Take coordinators A, B and C, of which C lags, and two runs.

1. A and B commit entry 7. A dies. B restarts on a copy of its disk from entry 6.
2. A dies before it proposes entry 7. B restarts on its current disk, which ends at entry 6.

B and C have the same disks and receive the same messages in both. If they elected a leader in the second run, they would in the
first, and lose an acknowledged load to a single old disk, against CORE-5. Only A, or the operator, knows which run it is.

**Rejected.** Asking the nodes, which store a log position only every few seconds: making that exact would add an fsync on a
further majority to each commit. A group of four could admit a member on two replies instead of three, once it is known that no
leader of 0.1.0 has committed on two. Four members exist only during a replacement, so that was left alone.

**Test.** `known_coordinators.py restart_with_one_dead`, as an expected failure.
