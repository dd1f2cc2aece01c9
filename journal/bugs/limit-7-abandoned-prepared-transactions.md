# LIMIT-7: a failed StarRocks task leaves prepared transactions

**Found by** an independent test of the clients, run by a model.

**Symptom.** With `sink.exactly-once.enable-label-gen=false`, a job of 3 minutes with failures left 41 prepared transactions.
The manual said that they time out.

**Cause.** The connector forgets a transaction whose checkpoint fails. It cannot send `prepared_timeout` with its prepare:
release 1.2.10 copies `sink.properties.*` only into its loads, where Cinder accepted that option and ignored it.

**Fix.** From feature level 3, the `prepared_timeout` of a load applies if the prepare states none, so a job can choose an expiry.
So does that of a begin, which a second independent test found to be ignored too.

**Test.** `TwoPhaseCommitTest.expiresPreparedTransactionByTheTimeoutOfItsLoad` and `...OfItsBegin`.

**Cost.** Up to 10 bytes per open transaction.

**What no server can decide.** A task prepares a transaction with a random label, and then sends nothing for a time T. In one
run its checkpoint failed, and the restored job sends the rows again under another label. In the other the checkpoint
completed, the job was stopped, and its restore commits after T. Until then the requests are equal. Later commits from the same
host prove nothing, because other subtasks and jobs send them too, and labels have no subtask number. So every default expiry
loses the rows of the second run for some T, and there is none.
