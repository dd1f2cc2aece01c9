# Contracts for positions, headers and exporters

A field test of 0.3.0 loaded wrong rows with `Success` in three ways. [JSON keys](json-key-spelling.md) are a fourth.

## Columns that move

After `ADD COLUMN tax, DROP COLUMN discount`, an unchanged CSV stored the discount as `amount`.

| Option | Result |
|---|---|
| Derive the change from gaps in the column IDs | Not possible: widening a column leaves the same gap as dropping one. |
| Store the last confirmed list, and compare | Misses add `x`, drop `x`, add `y`, where a client has adopted `x`. |
| Refuse after any drop | Breaks clients of a table that only lost a column, where the field count already exposes an old layout. |
| Store whether the list has grown, shrunk or both | Built. A list that only grows, or only shrinks, never repeats a length. |

The state belongs to the name, because clients address that: a swap with a rebuilt table moves columns as well. The rule refuses more than
it must after a column is added and dropped again. `DROP TABLE` followed by `CREATE TABLE` is how most tables are changed during development, and
was first left out. It now counts in the one case that loads wrong rows of the same kind: an equal number of columns, of which one has moved.

## Headers that a proxy drops

A node cannot see a header that never arrived, and a redirect does not help, because the client repeats the same request. What remains:

- Hyphenated names, which nginx keeps.
- A list of the options in the URL, which every proxy keeps. A new query parameter would have been refused by 0.3.0 during an upgrade. The
  existing `encoded_header` already names headers, so it now requires them, and the Java client lists every option in it.
- The connectors of Doris and StarRocks can do neither. But an unconfigured nginx 1.22 forwards with HTTP/1.0, which load clients do not
  use. Such a load must now show an underscore that arrived, or an option with a hyphen.

The last rule also refuses a load without options behind such a proxy, which worked before. That is a refusal with its remedy, against a
two-phase push that commits at once. Applying it to every request with `X-Forwarded-For` would have refused the users of all other proxies,
so an nginx with `proxy_http_version 1.1` and without `underscores_in_headers` is still not noticed.

## Exporters

24 rows with NULLs, empty strings, quotes, backslashes, line breaks and the text `\N` went through PostgreSQL, MySQL, Spark 4.1 with its Hive
writer, DuckDB, SQLite, pandas and PyArrow. With the manual's options, each difference that remains is one that the exporter itself made.

- The plan was three options. Spark needed `escape-unquoted`: it writes `\\host\x` unquoted and unchanged, and doubles backslashes only
  within quotes. With `escape` alone, that value loses a backslash.
- MySQL does not escape CR, so trimming it before LF changes a value in the last column. A stated `line-delimiter` now keeps it, but only with
  `escape-sequences`, because it trims for existing requests.
- PostgreSQL's CSV has the text `\N` without quotes, while Doris keeps `\N` as NULL under `empty_field_as_null`. Each endpoint follows the
  clients that it is for.
- Without options, NULL and backslashes in string columns still load as written. No content tells `C:\new` from an escaped line feed.

Other NULL markers are translated in a pass before the converters, whose vector loops know only `\N`.

## Cost

Separate runs of `ParserBenchmark` differed by 30% on the busy machine. So 0.3.0 and the new code ran in one JVM, in two class loaders, and
alternated 61 times over 8 MB of `sales` rows. The table has the median ratio of new to old throughput per CPU-second, for each JVM.

| Input | Ratio |
|---|---|
| CSV | 0.98, 1.04, 0.98; final code 1.00, 1.02, 1.02 |
| Quoted CSV | 1.01, 1.00, 0.96 |
| JSON | 0.98, 0.99, 1.02; final code 1.00, 1.00, 0.98 |
| JSON with shuffled keys and an unknown one | 1.02, 1.00, 0.98 |
| JSON envelopes with `jsonpaths` | 0.99, 0.99, 1.09 |
| `empty-field-as-null`, against plain CSV: all columns translated | 0.62, 0.58, 0.59 |
| The same, only string columns translated | 0.76, 0.77, 0.83 |
