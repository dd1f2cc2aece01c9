# WRONG-33: SAFE TO STOP ignored a node that has a coordinator's name

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The statement was true although the node held the last majority of its tablets.

**Cause.** Every name of a coordinator was removed from the names of nodes.

**Fix.** Such a name stands for both processes.

**Test.** `NodeReplacementTest.checksNodeThatHasTheNameOfACoordinator`.

**Cost.** One more request to the leader.
