# Large results and INSERT SELECT

## Problem

`SELECT *` of 14 columns streamed 0.6 to 0.8 million rows a second. `INSERT ... SELECT` wrote each row as JSON, which the
load path parsed again: 3.6 CPU-seconds per million rows, against 0.9 for a push.

## Results

Four nodes and the client ran on 4 vCPUs with priority, while other work saturated the machine. The table has 1.94 million
rows. Each figure is a median of three runs, in seconds.

| Formatting | HTTP, curl | `mariadb` |
|---|---|---|
| A column at a time, eight digits per word, appended to one buffer | 1.86, 1.78 | 1.89, 1.83 |
| The same, with each value in a slot of its own | 1.38, 1.73 | 1.95, 2.07 |

In the first version, 26% of the samples of the statement threads were on the buffer's length check. The guess was that
each value waited for the digit count of the previous one. Slots cut that share to 5%, but the gain in time is within the
noise. `mariadb` gained nothing because it is the limit: it used 1.7 CPU-seconds itself. A client that only drains the
MySQL protocol took 1.21 s.

## INSERT SELECT

The statement now passes encoded batches. A column whose values fit its target is copied; any other is converted value by
value, as its text would be. In the same setting, the 1.94 million rows took 0.78 to 0.93 s, and 1.2 to 1.3 CPU-seconds
of the nodes per million rows.

Keeping JSON for the statements that need conversions would have been less code. It was rejected because `ADD COLUMN`
could then move a retry to the other path, and change its fingerprint. The bytes of batches cannot be hashed either, as
their boundaries vary. The fingerprint covers a sum of row hashes, so a labelled query no longer needs `ORDER BY`.
