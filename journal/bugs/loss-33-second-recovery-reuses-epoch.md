# LOSS-33: a second recovery reused an epoch number

- **Found by** an independent test of the operator's tools, run by a model.
- **Symptom:** after recoveries from two disks of one epoch, the nodes exited and advised another recovery. After that they started,
  and five labels named the rows of five other loads.
- **Cause:** an epoch is a counter, so both histories were epoch 1, and a node of an earlier epoch was never checked.
- **Fix:** the nonce of an epoch's first leadership identifies it. Nodes store it with their log position when they register, and a
  leader with another nonce for that epoch refuses them. The coordinators already store these nonces.
- **Limits:** nonces exist from feature level 2. A node learns the epoch's nonce only once it and the leader are upgraded.
- **Test:** `OldCoordinatorDisksTest.nodeRefusesEpochOfAnotherRecovery`.
- **Cost:** one read and one write of the position at each start. The second recovery needs the nodes' earlier directories.
