# CRASH-29: adding a coordinator of 0.2.0 stopped a finalized cluster

**Found by** an independent test of upgrades, run by a model.

**Symptom.** `ADD COORDINATOR` made such a process a voter, and it exited. A group of one, or of three with one dead, then had no
majority, not even for `DROP COORDINATOR`.

**Cause.** Releases were checked only at feature level 1.

**Fix.** The addition and the promotion each require that the process supports the cluster's level.

**Test.** `MixedReleaseMembershipTest.refusesProcessBelowTheFeatureLevelOfTheCluster`.

**Cost.** Two more requests for each added coordinator.
