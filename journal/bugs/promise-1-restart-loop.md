# PROMISE-1: the replicas of a node in a restart loop were never rebuilt

- **Found by** an independent test of storage, run by a model.
- **Symptom.** A node that registered and then exited at each start kept its replicas indefinitely.
- **Cause.** Each registration restarted both the node timeout and the replacement delay.
- **Fix.** On the leader, only a heartbeat ends a silence or an outage.
- **Test.** `ReplicaMoveTest.rebuildsReplicasOfNodeThatRegistersButNeverServes`.
- **Cost.** After a failed start, a node is `DEAD` during its next start, until its first heartbeat.
