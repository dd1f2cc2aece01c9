# ACCESS-4 and ACCESS-6: jobs read more than their user's grants allowed

**Found by** an independent test of access control, run by a model.

**Symptom.** The restore of a dropped user finished. A load of another database's import file committed after `REVOKE ADMIN`.
A link that replaced a listed file let a user with grants on one table load another database's file.

**Cause.** Only the statement knew what the source of a job needed. Coordinators checked the privilege on the table, and not for
backups. Splits read from the whole import directory.

**Fix.** From feature level 3, a file load stores its `SourceScope`. A revocation cancels it, as it does a backup or a restore,
and each split reads only within it. `LinkFreeOpener` opens the checked path without following links.

**Rejected.** Checking the path again after the read: a link can come and go meanwhile. Storing the narrowest scope that has the
files: an administrator's job would fail on a node with other links.

**Test.** `JobPrivilegeTest` and `LocalFileSourceTest`.

**Cost.** A job is also cancelled if a remaining, narrower grant covers its files. A restricted load needs read permission on its
directories, and opens them for each chunk.

**Remains.** Both start when the upgrade is finalized, and for a file load, with the next submission.
