# LIMIT-1: nodes did not notice that all coordinators had lost recent statements

- **Found by** an independent test of the known issues, run by a model.
- **Symptom:** after all processes were killed and the coordinators restarted on old disks, a dropped user read a deleted row.
- **Cause:** nodes stored the log position only every 5 s.
- **Fix:** a node reads and stores the leader's position before it returns the outcome of a `DdlCommand`.
- **Not fixed:** the entries cannot be saved. Pushes of the last seconds are noticed only through a checkpointed tablet version. The
  wait ends after 1 s, because the command has committed, and a hanging disk must not block it. A group of one still creates a new
  cluster on an empty disk, which its nodes refuse.
- **Test:** `OldCoordinatorDisksTest.nodeThatLostPowerRefusesLogWithoutStatementThatItJustAcknowledged`.
- **Cost:** one linearizable read and one mirrored write for each such command.
