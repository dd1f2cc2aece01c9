# LOSS-5: a peer that had missed a promotion admitted an emptied coordinator

- **Found by** an independent test of the coordinators, run by a model.
- **Symptom:** A and B voted. While B was down, A and the new member D committed D's promotion and 20 loads. A lost its disk,
  and A and B elected a leader without those loads.
- **Cause:** the restart rule covered the quorums of the member lists that the replies knew. With at most two voters, the
  next list has a quorum without any peer of the known one.
- **Fix:** such a voter also needs a reply from each learner, and from each configured coordinator that the known lists lack.
  The second condition covers a peer that was dropped unnoticed. The replies need no intact disk, because new members are empty.
- **Rejected:** asking every configured coordinator. After a dead one of three is dropped, the others could not restart
  until their settings change. So a member with an intact disk does not ask known former members.
- **Tests:** `waitsForLearnerWhosePromotionTheOnlyPeerMissed` and `admitsNoEmptiedMemberThroughDroppedPeer` in `MembershipTest`.
- **Cost:** with one or two voters and a dead learner, a restart needs `recover --disk-is-current`.
