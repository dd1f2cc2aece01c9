# Clients, existing definitions and listings

A trial of 0.1.0 as a new user found that common clients failed, that 3 of 10 documented Doris and StarRocks tables could be
created, and that no listing had sizes. No option below was timed; each was chosen for its behavior.

## Sizes

| Option | For | Against |
|---|---|---|
| Ask the replicas on demand | Exact | Opens every footer whenever a JDBC tool lists tables, and fails when a table is unavailable |
| Add row counts to heartbeats | Follows merges | Stored segments know only their size, so each load would cost a footer read |
| **The leader's counts and heartbeat sizes** | One request, no new state | Counts include deleted rows, and omit loads of 0.1.0 |

## `caching_sha2_password`

MySQL verifies a first login in clear text, which its C library sends only over TLS or with the server's RSA key. That would
have broken 8.0 clients that worked through a switch to the native plugin. Storing the SHA-256 verifier makes every login a
fast one. The cost is that older passwords must be set again for MySQL 9 clients.

## Range partitions

Storing arbitrary bounds would have changed routing, pruning and retention. Bounds now only select the period. The danger is
in the names: a table may call the day before 8 January `p20270108`, and its `DROP PARTITION` script would then remove the
wrong day, so such a name is refused. `partition_live_number` is not translated to a TTL, which drops more where partitions have gaps; since 0.4.0 it has a rule of its own.

## CPU time of a query

An aggregate returns its only page at the end, so times in pages alone would show 0 for the query that an operator is
looking for. Scans therefore carry a query ID, and a listing adds those that still run.

## What only real clients showed

Run with the MySQL 9.6 client, SQLAlchemy 2.1 and pandas 3.0 over three drivers, and mysql2 3.27:

- Lowercase types were assumed to have fixed SQLAlchemy. It still reflected `string` as no type, and warned about each clause.
- mysql2 binds `LIMIT ?` as a DOUBLE.
