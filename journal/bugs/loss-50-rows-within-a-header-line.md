# LOSS-50: a header with another line ending swallowed rows

**Found by** an independent test of clients, run by a model.

**Symptom.** With `skip_lines` or a header, a file with CR line ends and a final LF loaded no rows, and an LF header before CRLF rows
lost the first. Both gave `Success`.

**Cause.** `CsvPreamble` looked for other line endings only in an input without any delimiter.

**Fix.** A skipped or header line is refused if it has several lines outside of quoted fields.

**Twins.** One column was stored as a single value if its CR lines followed a header, or if it had LF lines under `line_delimiter: \r\n`.
Both are refused. A delimiter that is no line ending still loads a text of several lines as one value.

**Tests.** `CsvTest.refusesSkippedLineThatHidesRowsBehindCarriageReturns` and the two after it.

**Cost.** A title with an unquoted line break that is not the delimiter is refused too.

**Later finds.** An independent test of this fix, run by a model, found that a delimiter such as `\n|` was taken for a second line,
and that a skipped blank line with another ending still hid a row. `CsvTest` has a case for each.
