# SEEN-6: the leads of the test of input formats

**Found by** an independent test of input formats, run by a model. Each lead was pushed to a real node.

| Lead | Result |
|---|---|
| WRONG-43. ISO-2022-KR and ISCII stored U+FFFD for invalid bytes | A bug: the JDK's decoders replace them despite `REPORT`. `Transcoder` refuses that character from an encoding that lacks it. `TextEncodingTest.refusesBytesThatADecoderReplaces` |
| WRONG-43. A key in NFD missed its column in NFC | A bug for Hangul, whose column became NULL; a Latin key was already rejected as similar. `KeySpelling` composes keys. `JsonKeySpellingTest.rejectsAContractionOfAMissingKey` |
| LOSS-47. `csv_with_names_and_types` without types dropped the first row | A bug. See [its file](loss-47-missing-line-of-types.md). |
| `x = x + 1` gives NULL for an absent key, although `x` has a `DEFAULT` | Repeats. Unchanged: the expression reads the field, not the column |
| `trim_double_quotes` makes `"\N"` NULL | Repeats. Unchanged: such quotes are removed first, and protect nothing |
| WRONG-43. A one-column file with CR line ends is one row | A bug. An input without any LF is refused if an unquoted CR is within its only field. `CsvTest.refusesOneColumnWhoseLinesEndWithCarriageReturns` |
| xz and `bzip2 -1` without `compress_type` get no hint | Repeats. Unchanged: both are refused |

Not tried: a file to which fastparquet appended, the earlier finds through Kafka, ARM vectors, and extreme values through the MySQL
binary protocol.

**Cost.** Four kinds of input that loaded wrongly are now refused.
