# LOSS-7: a member change split the log while a voter ran 0.1.0

- **Found by** an independent test of the known issues, run by a model.
- **Symptom:** with one 0.1.0 voter of four, a `DROP COORDINATOR` and two partitions left 20 acknowledged loads on one side only.
- **Cause:** a leader of 0.1.0 commits on 2 of 4 voters, which need not intersect a majority of the next list.
- **Fix:** at feature level 1, `MemberReleaseCheck` asks each voter for its release before an addition, promotion or removal.
  The leader checks, and so does the node, because the leader may run 0.1.0. If both do, nothing can refuse the change.
- **Rejected:** requiring an answer from every dropped member. A dead one could then neither be dropped nor allow finalizing.
- **Test:** `MixedReleaseMembershipTest`.
- **Cost:** at level 1, a dead voter of four, or two of five, must be started again before the members can change.
