# ACCESS-7: any loader could end another user's transaction

**Found by** an independent test of the known issues, run by a model.

**Symptom.** A user with `LOAD` aborted or committed another user's prepared transaction, and could add rows to an open one.

**Cause.** A step checked only the privilege on the table.

**Fix.** The status of a transaction names its user. Every step and `_cancel` needs that user, or `ADMIN` on the table.

**Test.** `TwoPhaseCommitTest.refusesStepsOfAnotherUserUnlessItAdministersTheTable`.

**Cost.** A job that is restored under another user needs `ADMIN` for the transactions of the earlier one.

**Later finds.** An independent test, run by a model, read two gaps.

- A new user with the name of a dropped one owned that user's prepared transactions. The check now also compares `creationIndex`,
  which users have from feature level 3 (`TwoPhaseCommitTest.refusesStepsOfNewUserWithTheNameOfTheDroppedOwner`).
- The status from a leader of an earlier release names no user, which turned the check off. The node now reads the user from the
  transaction's record, at the cost of one more request per step under such a leader (`TransactionOriginTest`).

**Replaced check.** The matrix of users and requests expected that any loader may send another user's steps. Its replacement
requires that only the owner with `LOAD`, or an administrator, can. An independent reading, by a model, found it as strict.
