# WRONG-23: eight small misreads of input

**Found by** an independent test of input formats, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| GBK or Latin-1 JSON loaded columns with non-ASCII keys as NULL | Invalid bytes of a key were replaced | Such a key makes its record malformed |
| With `jsonpaths`, a deletion loaded as a row | The delete flags were read only by name | They get paths too |
| An expression that read `__op` turned its check off | The field then had a column | `SliceTransformer` checks it after the filters |
| A second `where` header was ignored | Only the first value was kept | `RequestChecks` refuses an option with two values |
| `""` became NULL in arithmetic | Expressions had their own conversion | That of WRONG-14 |
| `08/01/27 10:00:00.0027` got the year 27 | `0027` was searched in the whole text | `DateParser` checks that those digits are the year's |
| An escaped separator of two equal bytes was split | The escape protected one byte | It protects the whole delimiter |
| A footer with 3 rows and no row group loaded nothing | The counts were not compared | They are |

**Rejected.** Refusing every repeated header: proxies repeat `Via` and `X-Forwarded-For`.

**Test.** `AmbiguousInputTest`, `WriterVariantsTest`, `ChunkEncodingTest.rejectsADeletionUnlessAFilterExcludesIt`,
`RowMappingTest.storesExactResult` and `PushRequestTest.refusesOptionWithTwoValues`.

**Cost.** A load with `jsonpaths` whose objects use `__op` for something else must read that key under another name.

**Second find.** An independent test of that fix, run by a model, loaded Debezium's events with `where: __op <> 'd'`, which 0.2.0
accepted, and every row was rejected. A load whose expressions read the flag now keeps `c`, `r` and `u`.

**Third find.** The same test loaded those events with `jsonpaths` and no filter, which 0.2.0 accepted too. The parser and the
expressions now share `FieldMapping.isKeptFlag`, so `c`, `r` and `u` load in both cases, and `d` is rejected. Other loads still accept only 0
(`ChunkEncodingTest.rejectsOnlyTheDeletionsOfUnfilteredChangeEvents`).

**Fourth find.** The added path also filled a table column named `__op` that `columns` omits. Such a table gets no added path
(`ChunkEncodingTest.doesNotFillAnOmittedColumnWithTheNameOfADeleteFlag`).

**Later finds with delete flags.** An independent test of connectors, run by a model, found these. `ChunkEncodingTest` has each.

| Symptom | Cause | Fix |
|---|---|---|
| A deletion was loaded if a later field had the flag's path or name | Only the last of equal paths gets the value, and a repeated name was no flag | Flags are remapped as columns are, and each field with the name is a flag |
| With `jsonpaths`, a deletion with `__doris_delete_sign__` was loaded | Paths match exactly | The key of a flag ignores letter case, as it does without paths |
| `where` on another field did not exclude a deletion, so the load failed | The parser rejected the row first | A deletion with valid values passes through both filters, one row at a time |
