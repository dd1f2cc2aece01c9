# CRASH-8: valid Parquet files ended every node

**Found by** independent tests of sources and of input formats, run by models.

**Symptom.** Three small files ended each node that read them: 8 columns with pages of 74 MB, as DuckDB writes them; strings of
1 MB after 128 NULL rows; and 200 repeated strings of 16 KB for 730 partitions.

**Cause.** Nothing charged the page that each column holds. A batch checked its strings only after a step of 128 rows. Each
tablet's segment has its own copy of a string, but the reservation followed the previous batch.

**Fix.** Pages, dictionaries, footers and long rows are charged before they are allocated. If the pages do not fit,
`ColumnPages` rewrites one column at a time as small pages in a temporary file. A step is sized by the lengths of its values.
The encoder reports the copies of strings before it writes them: `ChunkOutput` reserves those, also in file loads, and
`ParquetBatch` halves its rows until they fit. A workspace drops a batch whose dictionaries have grown beyond four chunks.

**Rejected.** Only refusing: files of default writers would fail on small heaps. Decoding a page again for each part of it
takes quadratic time. Ending a batch by the repeated size of its strings would multiply the segments of unpartitioned tables.

**Test.** `ParquetMemoryTest` and `RepeatedStringsTest`. Every other Parquet test reads its file through spilled pages too.

**Cost.** A batch that is cut has up to the segments of the same rows as CSV. One more pass over the string codes of each batch. When memory is scarce, a row group needs temporary disk space of its
decoded size. A single page, or eight times the footer, must fit a fifth of the heap.
