# PROMISE-21: valid input was refused

**Found by** an independent test of input formats, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `ROUND(x / 1.19, 2)` could not load 4 MB | The limit for computed strings applied to a whole batch | `RowTransformer` halves a slice that exceeds it |
| Python's LZ4 files were called corrupt | lz4-java lacks linked blocks | Commons Compress reads such streams |
| An empty fastparquet file was unreadable | Its empty list has no element type | `ParquetFooter` supplies one |
| A renamed JSON number was ambiguous, and `IFNULL` rejected an empty field | Expressions had their own conversion | That of WRONG-14 |
| A trailer that `preceding_filter` excludes failed the load | All fields were converted first | An invalid row is offered to the filter, if the fields that it reads are valid |
| `2027-01-08 INFO started` failed a tolerant JSON load | `2027` counted as a record | Text after a value makes its whole line malformed |
| A type length of 0 gave status 500 | Pages were opened outside the translation of failures | They are inside |

**Later finds.** The first frame chose the LZ4 reader, so linked blocks after a frame of independent ones were refused.
`Lz4InputStream` now chooses it for each frame. An invalid row that the filter had excluded was also counted as rejected if its
Kafka record was malformed; `BatchBuilder` now counts it once (`EventEncoderTest.countsExcludedInvalidRowOfMalformedRecordOnce`).

**Test.** `WriterVariantsTest`, `ChunkEncodingTest`, `RepeatedStringsTest.computesMoreStringsThanOneSliceMayHave` and
`AmbiguousInputTest.rejectsMalformedLineThatStartsWithAValidValue`.

**Cost.** Linked LZ4 blocks decompress more slowly than independent ones.
