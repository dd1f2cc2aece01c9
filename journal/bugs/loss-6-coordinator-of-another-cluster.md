# LOSS-6: nodes followed a coordinator of another cluster

- **Found by** independent tests of the manual and of the coordinators, run by models.
- **Symptom:** after `ADD COORDINATOR` of a process that led its own cluster, all replicas skipped later commits, or all nodes
  exited at the next leader failure.
- **Cause:** `ADD` compared only the name and address. Polls, leader probes and member lists carried no cluster ID.
- **Fix:** `ADD` compares the cluster, the epoch and the first members. The three messages have an appended cluster ID, which also
  covers a foreign process at a member's address. A node still exits if most of its coordinators have another cluster.
- **Test:** `ForeignCoordinatorTest` in the simulation.
- **Cost:** 17 bytes per poll. A foreign process of release 0.2.0 ignores the ID, so only `ADD` keeps it out.

**Replaced check.** The original script dropped the added coordinator, whose addition is now refused. Its replacement drops it only if it is
a member. An independent reading, by a model, found it as strict.
