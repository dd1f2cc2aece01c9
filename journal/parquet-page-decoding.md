# Parquet page decoding

## Problem

Hardwood 1.0.1 decompressed pages into thread-local arrays, and bounded its reads by the array instead of the page. A
page that stated 4 values and held 1 loaded three values of an earlier load into another database. Valid BIT_PACKED
definition levels loaded as NULL.

## Options

| Option | Result |
|---|---|
| Copy each decompressed page into an array of its exact size | Not built. Stale thread-local dictionary indexes would remain. |
| Hardwood 1.1 with buffers pooled across loads | Not built. Isolation would again depend on every bounds check of a library. |
| Hardwood 1.1 with buffers that belong to one column chunk | Chosen. A missed check can reach only the same column of the same file. |

## What the upgrade broke

The unit tests passed at once, and the guess that the upgrade was then safe was wrong. Reading 726 columns with both
versions (parquet-testing, and files of pyarrow and fastparquet in six codecs and both page versions) and the library's
source showed:

- 1.1 refuses bytes after a page's last value. fastparquet appends 8 zeros to every page of version 1, and one more to
  booleans that fill their last byte. Cinder removes them.
- 1.1 logs a warning for each column chunk of a fastparquet file, so its logger is limited to errors.
- 1.1 drops an annotation that does not fit its physical type, which would load a decimal without its scale. Cinder
  refuses the column.
- Cinder itself read 12-byte fixed-length timestamps as INT96. They are now refused.

## Spark's legacy calendar

Spark marks these files in the footer. Dates are rebased through `GregorianCalendar`. Timestamps before 1900 also depend
on the writer's time zone, because only `java.time` has local mean times. If the footer lacks the zone, Spark assumes
the reader's. That is a guess, so Cinder rejects the row. Values from 1900 on keep the arithmetic conversion.
