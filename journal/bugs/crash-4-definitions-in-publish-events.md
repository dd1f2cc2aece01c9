# CRASH-4: many new partitions of a wide table ended the coordinators

- **Found by** an independent test of corrections, run by a model.
- **Symptom:** a `TRUNCATE` or push over 1,968 partitions of 800 columns ended coordinators with `OutOfMemoryError`. With larger
  heaps, the poll response exceeded a frame, and publishing stopped.
- **Cause:** each partition's event carried the whole table definition, and responses were limited by tablet count alone.
- **Fix:** `EventPage` merges adjacent assignments of one table. Pages of events and of assignments, and the feed's capacity, count
  the bytes of definitions. If one entry is still too large, the node reads its assignments in pages instead.
- **Test:** `WideTablePublishTest`.
- **Cost:** none; the messages are unchanged.
