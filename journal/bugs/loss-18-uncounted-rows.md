# LOSS-18: one syntax error dropped many rows, and counted as one or none

Found by independent tests of sources and of formats, run by a model.

**Symptom.** With `max_error_number` = 1, a stray quote in a Kafka record of 1,000 rows dropped them all. Pushes lost rows
in the same way under `json_root`, with another `line_delimiter`, with a repeated root key, and after a skipped title that
opened a quote.

**Cause.** Each path discarded a range of input, and charged the tolerance with at most one row.

**Fix.** `Tokenizer.countMalformedRows` counts the rows of a discarded range: CSV lines, or the JSON objects that can be
rows. A malformed record before another `line_delimiter` fails the load. A skipped line is refused if its quote encloses
lines with a row's fields.

**Options that lost.** Pausing a job at every malformed record would stop jobs whose tolerance covers the loss. Skipping
physical lines would load the second line of a quoted header as a row.

**Test.** `MalformedRecordCountTest`.

**Cost.** None for valid input. The count can be too high: a quoted CSV field with line breaks, or an array of objects inside
a row under `json_root`, counts several times. A title that encloses exactly one row, and has a row's field count with it,
is the same text as a header of two lines, and is skipped.
