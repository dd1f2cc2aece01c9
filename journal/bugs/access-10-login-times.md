# ACCESS-10: login times revealed user names

**Found by** an independent test of the known issues, run by a model.

**Symptom.** A wrong password took 153 to 184 ms for an existing user, and 4 to 6 ms for an unknown one.

**Cause.** Only existing users got the slow hash. All unknown names also shared one entry of the limiter.

**Fix.** An unknown name is checked against a hash that nothing matches, with its own entries in the caches and the limiter.

**Rejected.** Skipping the slow hash for everybody: it alone accepts a password after a change of the cluster secret.

**Test.** `LoginLimiterTest`.

**Cost.** Invented names can keep the one hashing thread busy. Right passwords do not use it, except after such a change.
