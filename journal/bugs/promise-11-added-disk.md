# PROMISE-11: adding a disk took the full one out of service

- **Found by** an independent test of storage, run by a model.
- **Symptom.** 12 s after a restart with a second disk, the full first one had "failed", and its only replicas were unreadable.
- **Cause.** A node with one disk has no probe file, and the full disk could not create one.
- **Fix.** That error is no failure while the disk has under 1 MiB free.
- **Test.** `FullDiskTest.keepsDiskOnlineThatHasNoSpaceForItsProbeFile`.
- **Cost.** Only a failing checkpoint or a hang reveals the failure of such a disk.
