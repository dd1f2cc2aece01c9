# LOSS-31: recovery dropped a commit that the survivor had synced

- **Found by** an independent test of the known issues, run by a model.
- **Symptom:** `recover --accept-data-loss` on a follower that had synced 21 acknowledged commits kept 20.
- **Cause:** recovery applies entries up to the recorded commit index, which a follower learned only with the next message.
- **Fix:** with at most three voters, a follower's sync of an entry of the current term completes a majority. `CommitInference`
  records that in the entry's own block.
- **Rejected:** applying the whole tail. Another leader may have replaced it, and given its tablet versions to other rows. Merged
  rowsets have no transaction ID, so nodes could not tell, and labels would then name the wrong rows.
- **Not fixed:** with more voters, or on a leader after a power loss, one disk cannot show whether its tail committed. Also, if
  a leader lost an unsynced entry and rejoined by `--disk-is-current` without this follower, the follower's disk still counts that
  entry as committed until it has caught up.
- **Tests:** `RestartTest.recoversLastCommitFromFollowerOfThreeThatSyncedIt`, and its counterpart for five members.
- **Cost:** none.
