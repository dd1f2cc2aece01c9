# PROMISE-1: a move to a node that could not write never ended

- **Found by** an independent test of storage, run by a model.
- **Symptom.** While one node's only disk returned `EIO`, a rebuild or decommission stalled with the tablets that had it as target.
- **Cause.** A move was given up only if its target was dead, and nothing probed a node's only disk.
- **Fix.** A node with gaps probes its only disk too. Its heartbeat says if no disk has worked for 12 s, or has the space for
  the copy that repair needs. The leader logs such a node as having no space, so placement avoids it, and gives up its moves.
- **Rejected.** A deadline for moves, which a large tablet or a slow network would miss.
- **Tests.** `ReplicaMoveTest.choosesAnotherTargetWhenTheFirstCannotWrite`, and
  `FullDiskTest.refusesCopiesWhileItsOnlyDiskFailsOrIsTooSmall`.
- **Cost.** One sync every 3 s on a node with gaps. The node's own replicas stay until it is stopped or decommissioned.
