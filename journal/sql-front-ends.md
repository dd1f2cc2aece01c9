# One statement layer behind HTTP and MySQL

## Problem

Both front ends must give the same results and enforce the same grants, stream a million rows a second, and satisfy
unmodified drivers.

## Rows as objects

The query engine yields column batches, and `SHOW` yields lists. One iterator of object rows serves both, but allocates
for every value. CPU time per row of the sales table (INT, VARCHAR, DATETIME, DECIMAL), from the batch to encoded bytes,
without the scan or the socket; 500,000 rows, 5 runs after one warm-up, on a busy 8-core machine:

| Encoding | Median | Range |
|---|---|---|
| JSON | 781 ns | 502-902 |
| MySQL text | 491 ns | 352-680 |
| MySQL binary | 266 ns | 213-660 |

Encoding alone is therefore within the budget of 1,000 ns, JSON narrowly, and no encoders per vector type were written.
A whole cluster later disproved that: [results are now written from vectors](query-speed.md#what-only-a-real-cluster-showed).

## What drivers needed

Logins, queries and server-side prepared statements of both JDBC drivers worked on the first run, with parameters bound
as literals and no column metadata at prepare time.

The wrong guess was that `information_schema` with MySQL's columns would be enough for JDBC metadata. Connector/J's
`getTables` failed because it filters on an alias with `HAVING` and no `GROUP BY`, and MariaDB's `getColumns` failed on
`CONVERT(x, UNSIGNED INTEGER)`. Their sources showed two more: `COLLATE`, and `IS_NULLABLE = 'yes'`, which would have
reported every column as NOT NULL without an error, because Cinder compares text by bytes. Collations in the engine
would serve only these queries, so `DriverMetadataQueries` rewrites all but `CONVERT`, which the parser has since gained. A new driver release may need
another rewrite.

## A limit that was missing

Statements were first limited only to 16 MiB. At about 80 bytes a token, such a statement could need over 1 GB of heap,
and a node exits when it runs out. They are now also limited to 500,000 tokens, and large ones are admitted one per GiB
of heap. This came from reading the code, not from a failure.
