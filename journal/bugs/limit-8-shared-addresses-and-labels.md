# LIMIT-8: shared addresses and shared labels

**Found by** an independent test of the known issues, run by a model. Neither part is fixed, because each fix breaks a promise.

**Wrong passwords from a shared address block right ones.** A new connection shows only an address, a user name and a password.
A client and a guesser behind one address therefore differ only in whether the password is right. Suppose that a right one were
always admitted within some time. Then a guesser could send any number of guesses at once, wait that long, and take the one that
was admitted, so nothing would limit guessing. Remembering which passwords have succeeded changes nothing, because the right
guess is among them. A limit must thus refuse some right passwords during a flood of wrong ones. Only further evidence helps: a
connection that has logged in is already exempt, and a proxy can limit each client by its own address.

**A loader can take any label of its database.** A label of another table must get `LABEL_CONFLICT`, so that a batch which is
retried with a wrong table is not loaded twice. The first use of a label is a valid load, and nothing says that another user will
need it. Labels per user would load a batch twice when a job is restored under another user, and labels per table when it is
retried after a swap. `get_load_state` of Doris also names only a database and a label. The failure is loud and loses no row.
Separate databases, or an unguessable part in each label, avoid it.

**Test.** `LoginLimiterTest` shows the refusal, and the exemption of open connections.
