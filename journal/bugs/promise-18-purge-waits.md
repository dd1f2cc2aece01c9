# PROMISE-18: a purge waited for a dropped node, or named no remaining work

**Found by** independent tests of a recorded history and of the known issues, run by a model.

**Symptom.** A running purge kept waiting for a node after `DROP NODE`. A timeout between two passes said `remainingWork={}`.

**Cause.** A pass listed its nodes once, and only a running step had a description.

**Fix.** Each poll checks the node's membership, and the time between steps has a description too.

**Test.** `PurgeFaultTest.finishesWhenTheAbsentNodeIsDropped`.

**Cost.** None.

## Second part: a purge did not finish while nodes kept restarting

**Cause.** A restarted node may have an old disk, so each restart voided all passes. The deletion of rejected rows also failed
at once if a node was absent.

**Fix.** Checkpoints store the passes that the node has finished since its last erasure (`FinishedPasses`), and the writer's
incarnation. If every disk has the previous pass from the previous incarnation, the purge accepts the new incarnation and goes
on. The deletion of rejected rows waits for absent nodes.

**Rejected.** Storing only the pass: an incarnation in between could have run on an old disk, and sent removed rows to its peers.

**Tests.** `PurgeFaultTest.finishesWhileNodesKeepRestarting` and
`PurgeInTransitTest.continuesPreviousPassOnlyIfNoIncarnationHadAnOldDisk`.

**Cost.** One checkpoint per pass, and up to 64 pass IDs in each. Each node must stay up for one pass, and the node of the
statement for all of them. A restart of a node of release 0.2.0 still voids the passes.

**A changed test.** Two more bytes per checkpoint shifted the schedule of `OverloadScenarioTest`, whose last window fell from 0.86
to just under its limit of 0.85. The burst ran out in that window, with rows for only 0.90. Extra batches now keep the control's
number of gateways busy until the burst ends. The limit, the windows, the seed and the bound on the burst's duration are the same.
