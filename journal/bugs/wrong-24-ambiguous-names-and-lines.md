# WRONG-24: a renamed key, a placeholder name, unmarked UTF-16 and a line of separators loaded wrong values

**Found by** earlier reviews, and reproduced by an independent test of the known issues, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `qty` left `quantity` NULL | Only keys one edit apart were similar | So are contracted words, except common acronyms such as `ttl` |
| `tmp_max` in `columns` left `temp_max` NULL | Any name with `tmp` was a placeholder | Not if it resembles an omitted column |
| UTF-16 with a long first field was stored as control bytes | Only 256 bytes were examined | The sample extends to the line of the first NUL byte |
| `,,` loaded as a row of NULLs | That was allowed without string columns | It needs `skip_empty_rows` |

**Failed attempt.** A push failed if it had an unknown key and none of its objects had some column. That refused valid input:
a small push of sparse events failed at random, and one `ADD COLUMN` stopped every producer that sends an extra key.

**Given up.** A synonym, such as `count` for `quantity`, still loads as NULL unless `skip_unknown_keys` is `false`. It is the same
input as a valid object with an extra key and without an optional one.

**Test.** `JsonKeySpellingTest.rejectsAContractionOfAMissingKey`, `AmbiguousInputTest` and `CsvTest`.

**Cost.** A real row of only NULLs needs `skip_empty_rows: false`, and an unrelated key that looks contracted needs `skip_similar_keys`.
