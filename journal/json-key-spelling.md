# Misspelled JSON keys

## Problem

`{"storeId": 17, "amount": 5}` loaded without error, with NULL in a nullable `store_id`. So did a key that differed from
its `jsonpaths` entry in letter case.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The rule for CSV headers: unknown fields or absent columns, but not both | Sparse events with extra keys are ordinary JSON, and have both. |
| Fail if a column is absent from a whole load | The verdict on a row would depend on its batch, so a small Kafka batch would fail at random. |
| Load a similar key into the column | A guess, and a silent one. |
| Reject an object that lacks a key and has a similar one | Decided per row. It misses synonyms, and `skip_similar_keys` overrides a false match. |

Similar means one edit apart, without letter case and punctuation. Two edits would match `created_at` with `created_by`.
The check skips the connectors' delete flags, because Debezium's `op` would match `__op`.

The comparison runs only when a key misses the scanner's cache. A similar key is never made the prediction for the next
object, so the loop over predicted keys is unchanged, and only rows that have such a key take the slower path.
