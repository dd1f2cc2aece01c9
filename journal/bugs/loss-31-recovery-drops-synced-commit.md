# LOSS-31: recovery dropped a commit that the survivor had synced

- **Found by** an independent test of the known issues, run by a model.
- **Symptom:** `recover --accept-data-loss` on a follower that had synced 21 acknowledged commits kept 20.
- **Cause:** recovery applies entries up to the recorded commit index, which a follower learned only with the next message.
- **Fix:** with at most three voters, a follower's sync of an entry of the current term completes a majority. `CommitInference`
  records that in the entry's own block.
- **Rejected:** applying the whole tail. Another leader may have replaced it, and given its tablet versions to other rows. Merged
  rowsets have no transaction ID, so nodes could not tell, and labels would then name the wrong rows.
- **Not fixed:** if a leader lost an unsynced entry and rejoined by `--disk-is-current` without this follower, the follower's disk
  still counts that entry as committed until it has caught up.
- **Tests:** `RestartTest.recoversLastCommitFromFollowerOfThreeThatSyncedIt`, and its counterpart for five members.
- **Cost:** none.

## A leader that lost power

- **Cause:** it acknowledged an entry while its commit index was only in the page cache.
- **Fix:** `CommitIndexSyncer`, since replaced by `LeaderSyncer`, holds the result until that index is synced. A sole voter records it in the entry's own block.
- **Test:** `RestartTest.recoversLastAcknowledgedEntryFromLeaderThatLostPower`.
- **Cost:** with several voters, each command waits for one more sync of the leader's disk. A busy leader can share it with its
  next entry. In one run each, the median push took 2.0 s instead of 0.9 s with coordinator syncs of 300 ms, and 7.3 s instead of
  3.1 s with 1 s.
- **Changed test:** `LeadershipTest.sharesOneSyncAmongConcurrentEntries` allowed one sync for 20 entries. It still does for the
  entries, and now also counts the 8 syncs of the commit index. An independent reading, by a model, proposed that count.

## What remains: a follower of over three voters

No rule over its disk can help. In one run, it syncs an entry and dies, and the others commit that entry. In another, the leader
dies with it, and the other three give that index and its tablet versions to another load. The disk is the same, and keeping the entry
gives wrong rows in the second run. The leader cannot wait until the follower knows of the commit, because a dead follower would
then stop the group. Only the nodes may have seen the difference, and `recover` runs without them; a recovery that asks them was not
built. `known_coordinators.py follower_of_five` shows the first run.
