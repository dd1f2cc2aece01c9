# LIMIT-10: a data directory and the cluster secret together expose fast password hashes

**Found by** a review of the design, run by a model. It is not fixed, because MySQL logins would stop working.

A `mysql_native_password` response is `SHA1(password) XOR SHA1(challenge + SHA1(SHA1(password)))`. The server never sees the
password, so it must check the response from its stored data and its configuration alone. Whoever has both can do the same for a
guess: compute that response with three SHA-1 calls, and run the server's check. Making the check slow does not help. The response
is random to anyone without `SHA1(SHA1(password))`, so the check has to derive that value from the stored data first, and an
attacker derives it once for all guesses. The fast path of `caching_sha2_password` is the same with SHA-256.

Only a login that delivers the password avoids this. Without TLS, that needs an RSA exchange which the JDBC drivers refuse by
default, and clients that know only `mysql_native_password` could not log in at all; see [authentication](../authentication.md).

The mask already separates the two secrets, and whoever knows the cluster secret controls the cluster. What remains at risk is a
guessable password that is used elsewhere too. Long random passwords avoid it. `known_secrets.py fast_password_hash` shows the limit.
