# PROMISE-11: a briefly full disk left two replicas in one rack

- **Found by** an independent test of storage, run by a model.
- **Symptom.** Tablets that were created while a rack's only node was full stayed in two racks.
- **Cause.** `Rebalancer` visited the partitions only after a change of a node's descriptor, which excludes its space.
- **Fix.** It also visits them in the round after a node becomes usable.
- **Test.** `RebalancingTest.usesRackAgainWhenItsOnlyNodeHasSpace`.
- **Cost.** One more visit of all partitions.
