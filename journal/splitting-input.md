# Cutting input at record boundaries

## Problem

Chunks of one body parse in parallel, and ranges of one file on different nodes. A line feed inside a quoted CSV field
or a pretty-printed JSON object is not a boundary, and a wrong cut can produce rows that look valid. The choices here
were made by counter-example, not by timing.

## CSV

The parity of the quotes is not enough: the quote in `5" disk` is text, and would invert every later decision.
`QuoteTracker` computes parity for 64 bytes, removes the first quote that would open in the middle of a field, and
repeats. A buffer without quotes needs only its last line feed. Property tests compare the cuts with FastCSV.

For a range in the middle of a file there were two candidates:

| Option | Reads | If the range starts inside quotes |
|---|---|---|
| Guess the state, and verify it when the previous split ends | One | A finished, durable split must be withdrawn and redone |
| Summarize each range for all three possible start states, then compose the summaries | Two | Exact before any row is written |

Summaries were chosen, because they keep the job protocol independent of the format. Input without quoting stops at
its first boundary, so only quoted syntaxes pay the second read. Escapes and multi-byte delimiters have more states,
and such files are not split. [File loads](file-load-staging.md#split-boundaries) later took the first option, to avoid
reading 3 TB twice.

## JSON

In valid JSON, `}`, a line feed and `{` occur together only at the top level, so sequences are cut by a short backward
search. Arrays and single-line input need a scan of the brackets outside strings.

## Decompression without blocking

The libraries pull from an `InputStream` and cannot suspend. Instead of a thread per load, `InputDecoder` calls them
only while more than the format's largest block is queued. The cost is that 0.3 to 4.3 MB of compressed input waits for
the next bytes. On a shared host, one CPU-second produced 285 MB from gzip, 630 from zstd, 1,300 from LZ4 and 18 from bzip2.

## Parquet

The plan was Hardwood's column reader. It starts threads for every column and reads ahead by itself, which the
simulation cannot replay. So Cinder walks the pages and calls Hardwood's page decoder. That class is internal to
Hardwood, so an upgrade may need changes in the `parquet` package. INT96 is decoded through seconds, because
nanoseconds wrap for distant years. Sales rows written by DuckDB load at 285 MB of equivalent CSV per CPU-second.
