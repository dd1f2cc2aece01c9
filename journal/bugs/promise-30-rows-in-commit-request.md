# PROMISE-30: a commit ignored the rows in its body

**Found by** an independent test of two-phase commit, run by a model.

**Symptom.** A StarRocks `commit` with rows in its body answered `OK`, and stored none of them.

**Cause.** The server collected the body of every step, and only a load read it.

**Fix.** A `begin`, `prepare` or `commit` of either interface is refused, without effect, unless its body is blank.

**Test.** `TwoPhaseCommitTest.refusesRowsInTheBodyOfAStepThatLoadsNone`.

**Cost.** None: the connectors send empty bodies.
