# ACCESS-3: load errors were authorized by outdated names

**Found by** an independent test of access control, run by a model.

**Symptom.** After a swap, a rename, or a drop of a database or a user, the next holder of the name read the earlier rejected
values, and the administrator of a renamed table did not.

**Cause.** Rejected rows and file load statuses were checked against the table name that they had stored, and senders by name.

**Fix.** Both are checked against the current name of their table ID. From feature level 3, an account has the log index of its
creation, and owns only the transactions, jobs, audit entries and sessions from that index on.

**Rejected.** Comparing transaction IDs: nodes use reserved ones for seconds after a user is created. Binding the steps of a
two-phase transaction to the identity too: a script that drops and creates a user would block that user's prepared commits.

**Test.** `LoadErrorAccessTest`.

**Cost.** About 4 bytes per history record. A lookup of rejected rows reads the catalog from the leader, except for a cluster
administrator.

**Remains.** A user that was created again before the upgrade was finalized still counts as its predecessor, because
no account had the index of its creation (`known_secrets.py recreated_user`).
