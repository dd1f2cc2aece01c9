# SEEN-6: leads about mixed releases, purges and full disks

**Found by** independent tests of upgrades and of storage, run by a model.

| Lead | Check | Result |
|---|---|---|
| Other guards trust a component that a leader of 0.2.0 omits | Listed the components that messages have gained since 0.2.0 | Two guards of nodes did: [LOSS-13](loss-13-delete-reaches-recycle-bin.md) and [ACCESS-7](access-7-steps-of-another-user.md). The leader's own checks, such as that of `tableId` in `DropPartition` and `TruncateTable`, start with its upgrade. |
| A purge skips the rowsets of a failed disk | A simulation | A bug: [LOSS-29](loss-29-disk-before-purge.md). |
| A push to full disks gets `NO_QUORUM` | A simulation | A bug: [fixed](push-error-for-full-disks.md). |
