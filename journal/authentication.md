# Slow password hashes at thousands of requests a second

## Problem

Stream Load clients send Basic credentials with every request. PBKDF2 with 600,000 iterations took 204 to 403 ms of CPU
(3 runs on a busy 8-core machine), so 5,000 requests a second would need over 1,000 cores. MySQL clients add a second
problem: `mysql_native_password` never gives the server the password, so a slow hash cannot check it at all.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

**Cache the verdict.** The key is an HMAC, under a random per-process key, of the stored hash and the password. A cached
check took 0.6 µs, which is 0.3% of a core at 5,000 a second. Because the key covers the stored hash, a password change
needs no invalidation. Failures have their own cache, so that they cannot evict successes.

**Keep a masked MySQL verifier.** `caching_sha2_password` can deliver the password, but without TLS it needs an RSA
exchange that the JDBC drivers allow only with a URL option, and stock clients had to work with defaults. Storing
`SHA1(SHA1(password))` beside the slow hash would make the slow hash pointless, so it is masked with a key from the
cluster secret, which is not in the data directory. The price: changing that secret means setting passwords again.

**Cache accounts for 500 ms, and make changes wait as long.** A linearizable read per request would add a round trip to
each push. Polling would let `GRANT` return before another node knows of it, and connectors do not retry "Access
denied". The price is half a second per user statement, and that only `root` can log in while there is no leader.

## Cost of TLS

CPU-seconds of the I/O threads per GB, for 500 MB uploads from curl to a handler that discards them. The first run of
each includes JIT compilation.

| | Runs |
|---|---|
| Plain | 1.25, 0.36, 0.35, 0.33, 0.38 |
| TLS with the JDK provider | 2.69, 1.25, 1.35, 1.23, 1.17 |

So TLS added about 0.9 CPU-seconds per GB of input. The HTTP port now [uses BoringSSL](packs.md#the-transfer-path).

## Limiting wrong passwords

0.1.0 answered 300 wrong MySQL passwords in 0.6 s. Three designs were rejected without a trial. A lockout per user lets
anyone stop all gateways. A refusal per user and address stops the other clients behind that address. A delay of wrong
answers alone limits nothing, because a guesser need not wait for them.

So wrong passwords delay all answers to their user and address equally. On a fake clock, 300 sequential guesses take
144.5 s, and a right password from the same address waits at most 0.5 s (`LoginLimiterTest`).
