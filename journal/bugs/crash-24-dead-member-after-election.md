# CRASH-24: a new leader counted dead members as responsive

- **Found by** an independent test of the coordinators, run by a model.
- **Symptom:** for 600 ms after an election, `DROP COORDINATOR` could leave no live majority, and `SAFE TO STOP` was wrongly true.
- **Cause:** MicroRaft sets every member's response time to that of the election.
- **Fix:** a member is responsive only after an answer in the current term. Listing and dropping wait for that answer or for
  the heartbeat timeout, so a live member is not reported as dead either.
- **Test:** `MembershipTest.countsDeadMemberAsUnresponsiveDirectlyAfterElection`.
- **Cost:** with a dead member, those requests take up to 600 ms longer directly after an election.
