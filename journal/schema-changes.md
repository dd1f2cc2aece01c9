# Adding and dropping columns during loads

## Problem

At 4,000 loads a minute, some load is always running. The commit check first aborted any load whose schema version was
outdated. That is safe, but its blind retry then sends the old CSV to the new schema and fails for good, and a nightly
file load would lose all its work.

## Decision

A change touches only metadata, and loads of earlier versions commit. Segments identify columns by ID, and a column that
a segment lacks reads as its default. This is correct only while defaults and types never change and key columns are
never dropped, so those changes are refused.

Column IDs must never be reused, or adding a column would show the values of a dropped one. The next ID is
`columnCount + version`: an addition raises it by 2, and a drop leaves it unchanged. It needs no stored counter.

## The hazard

A merge writes the columns of the schema that its node knows, which is how dropped columns free their space. A node
learns of a change from the publish stream, but repair can deliver rows of the new schema first. Compaction, or an
export to a peer, would then discard the added column, with no error and the right row count.

This came from reading the merger before the feature was written; no run showed it. An ID of at least the schema's next
ID can only come from a later version, so the merger refuses such an input, and the merge is retried later. A first
draft of that refusal would have been counted as a disk failure, because storage treated every merge error other than
corruption as one. A unit test covers the refusal. The cluster simulation did not change schemas then; it
now adds and drops a column.

## The reverse hazard

A review found the same race on the read side. A query takes its snapshot, the column is dropped, a merge removes it, and
only then does the query open that tablet, as after a retry or behind a slow client. The absent column read as its
default: a wrong answer with no error.

Two checks need no format change, and neither is exact. Comparing with the segment's highest column ID misses the last
column. Comparing with the node's schema misses a merge that was fetched from a peer before the publish arrived. So the
footer now stores the next column ID of its writer's schema, usually one byte, which tells an added column from a
dropped one. The merger's refusal uses the same number.
