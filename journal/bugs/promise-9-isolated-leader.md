# PROMISE-9: a push waited 5 s for a leader that was cut off from its peers

- **Found by** an independent test of the known issues, run by a model.
- **Symptom.** After the leader had lost both peers, a push took 4.9 s, although a new leader was elected within a second.
- **Cause.** The old leader still answered heartbeats, which counted as proof of leadership unless a command or a read was
  waiting. A reservation of a transaction ID can wait for a quorum too.
- **Fix.** While a reservation waits, only the answer to a command or a read is such proof.
- **Test.** `SlowLeaderTest.findsNewLeaderWhileIsolatedOneAnswersEverythingExceptAReservation`.
- **Cost.** None.

## A leader with the only slow disk

- **Cause.** Heartbeats leave between syncs, so followers notice only syncs above their timeout.
- **Fix.** Members report the duration of their log syncs. A leader transfers its leadership once three syncs in a row took over
  100 ms, and eight times as long as those of a voter (`SyncMonitor`).
- **Test.** `SlowMemberTest.replacesLeaderWhoseSlowSyncsEndBeforeHeartbeatTimeout`.
- **Cost.** One more number in each Raft message.

## Two elections after one exit

- **Found by** `LeadershipTest.electsSuccessorInOneTermWithoutTimeoutAfterLeaderExits`, once the fix of LOSS-31 had changed its timing.
- **Cause.** Of five members, one with a longer log refused the first candidate, and then started its own pre-vote on schedule.
  The others granted it between their vote and the winner's first message, so it deposed the winner.
- **Fix.** That pre-vote is skipped if the term has advanced. Of 1,200 simulated exits, 8 had two elections before, and none after.

## Open: a failover on slow disks takes 3 s

It waits for ten syncs: four for the candidate's term, four for the voter's, and two for the first entry. Overwriting the term in
both metadata files, without a rename, reduced it to 1.9 s. That was undone, because
`SlowMemberTest.electsLeaderWhenAllDisksAreSlow` then failed. The likely reason is that `FailureDetector` derives its timeouts from
the duration of those writes.
