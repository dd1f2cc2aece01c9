# CRASH-23: a starting node adopted dropped coordinators

- **Found by** an independent test of the coordinators, run by a model.
- **Symptom:** after all first members had been replaced, and one coordinator restarted on an empty disk, starting nodes waited for a
  leader forever.
- **Cause:** that coordinator answered with the first member list, which replaced the node's configured addresses.
- **Fix:** while no leader answers, a client also asks its configured addresses for the members.
- **Test:** `MembershipTest.clientReturnsToConfiguredAddressesAfterOutdatedMemberList`.
- **Cost:** none.
