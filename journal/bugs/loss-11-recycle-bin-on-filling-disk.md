# LOSS-11: one filling disk emptied the recycle bin, however little that freed

**Found by** the promise check of 0.2.0, whose rule was then changed to accept it. An independent test of the known issues, run
by a model, reproduced it.

**Symptom.** One node had 10% of its disk free for 15 s. A dropped table of 100 rows expired to find 30 MB, and `RECOVER` failed.

**Cause.** The test whether the bin could help compared its size with the bytes missing to the reserve for loads, which are
negative above that reserve. It then expired the oldest entries, whatever their sizes.

**Fix.** `RecycleBinExpirer` expires entries only if they take the node to a target: its whole margin, room for file loads, or
room for pushes. Of the oldest entries that reach it, it keeps those without which the others still do.

**Rejected.** Comparing only with the bytes missing to the margin: a disk that fills slowly lacks only a few bytes at first.

**Test.** `RecycleBinTest.keepsEntriesWhoseSpaceDoesNotHelpAFillingDisk`.

**Cost.** A node can refuse loads while the bin holds up to 1% of its disk, or 0.8 GB. Early expiry starts up to 1 s later.
