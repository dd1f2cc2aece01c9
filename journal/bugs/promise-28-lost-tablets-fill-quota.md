# PROMISE-28: tablets without a live copy filled the quota of moves

- **Found by** an independent test, run by a model.
- **Symptom.** While the only replicas of some moving tablets were lost, no other move to their targets started.
- **Cause.** Such a move can neither finish nor fail, and counted against its target's quota indefinitely.
- **Fix.** A move uses quota only while a live replica may hold its versions. It keeps waiting for that replica.
- **Rejected.** Cancelling the move: it would be planned again, if the source is alive with an empty disk.
- **Test.** `ReplicaMoveTest.startsOtherMovesWhileQuotaIsHeldByTabletsWithoutLiveCopy`.
- **Cost.** When the lost replicas return, a node can have more incoming replicas than its quota. It copies no more at once.
