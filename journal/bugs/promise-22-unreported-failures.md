# PROMISE-22: refused pushes and full disks were not reported

**Found by** independent tests of access control, of the console and of the known issues, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A push without a privilege, a label or valid options was in no log | The routes answered it without `PushService` | They report it there |
| No alert fired for a disk that other files had filled | The rule took the data files for the used space | It uses each disk's capacity |
| The console showed no banner while full disks blocked loads | Heartbeats lacked the node's reserve | They say whether the node refuses loads |
| Pushes failed while the console said that they work | A loader tried only its window of tablets | It tries the whole stripe if none there has a majority |
| An audit row of a killed node looked like a running statement | Nothing tied it to its node | From feature level 3, it reads as `OUTCOME_UNKNOWN` once that incarnation is dead; a live node resends its outcome |

**Rejected.** Computing the reserve on the leader: it depends on the node's heap. Counting requests without credentials: many
clients send one before each push.

**Test.** `ReportedActivityTest`, `ClusterStatusTest` and `TabletChooserTest`.

**Cost.** The disk alert needs a metric that nodes of earlier releases lack.

**Silent nodes.** Eight seconds after three of five nodes were killed, first pushes still failed with `NO_QUORUM` for tables that the
console did not list as blocked. A loader avoided a silent node only once a request to it had failed, or the leader had declared it
dead. Heartbeat responses now list the silent nodes, which each node then suspects. The test is
`ClusterStatusTest.reportsSilentNodeToOthersBeforeItIsDead`. A push can still fail before the leader misses the heartbeats.
