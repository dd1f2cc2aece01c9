# LOSS-40: an upgrade could undo the last reverts of a nearly full table

**Found by** an independent test of upgrades, run by a model. No release has it.

**Symptom.** With removals near their limit of 512 KiB, an upgraded coordinator refused in its replay a revert or `DELETE`
that 0.2.0 had applied. The rows returned, and coordinators of different releases diverged.

**Cause.** The limit summed the encoded sizes of `RowRemoval`, and the fix of LOSS-13 had added a component, which takes a byte.

**Fix.** `RowRemovals` measures a record of its own, with the two components of 0.2.0. The other sizes that handlers compute
from an encoding are checked only from feature level 3.

**Test.** `CorrectionTest.acceptsRemovalsUpToTheSizeThatLevel2Accepts`.

**Cost.** None.

## Second find

**Found by** a check of every record that an unfinalized cluster encodes, before release 0.4.0. No release has it.

The record of its own still held a `DataType`, which nested types had given a further component. Each column of a condition took one more
byte than in 0.3.0, and the test missed that because its own record held a `DataType` too. Both now state the three components of a type.
A [replay of logs](../upgrade-checks.md) of 0.3.0 showed the difference too: 524,291 bytes in place of 524,289.
