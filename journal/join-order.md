# Join order

**Problem.** Joins ran in the written order and held their right input in memory. `stores JOIN sales` (500 and 5 million
rows) failed with `LIMIT_EXCEEDED`, and took 0.45 s when swapped. A star join that listed its dimensions first was
cross-joined, and so was a join whose key was repeated inside `OR`.

**Options.** Only the last was built, and none was timed.

- Calcite's reordering rules. Logical plans are cached without literals, so the rules would see neither pruned
  partitions nor a table's growth.
- Reading both inputs alternately until one ends. It needs no estimate, but holds twice the smaller input and does not
  remove cross joins.
- A greedy pass over each physical plan, with the partitions' row counts from the snapshot. It streams the largest
  input, and then adds the input with the fewest estimated matches per row.

Adding the smallest connected input is simpler, but on paper it joins suppliers to customers by nation in TPC-H query 5,
which is many-to-many. The estimate of matches postpones that join.

**Limits.** There are no column statistics, and the selectivities in `RowEstimator` are guesses. A filter that keeps a
few rows of the larger table counts as keeping a quarter, unless it names hash keys or prunes partitions, so the other
table may be held needlessly.

## Joins on the replicas

With guessed selectivities, the planner cannot know whether a filtered input is small enough to send. So it marks every input that may be, and
the receiving node reads each up to its limit. The fragment is cut below the first input that exceeds it, and the remaining steps run locally on
the rows already read. A wrong guess thus costs no second scan. Each task of a scan builds its own hash tables, so a large input lowers the number of tasks.

A scan's task kept its thread until it had a page. An accidental many-to-many join used to occupy one thread of one node, and would now have
occupied every scan thread of the cluster until its timeout. Tasks therefore return to the queue after a time slice.

## Comparison with DuckDB

Three nodes with 2 GiB heaps answered over the MySQL protocol. Every list of tables was also reversed and shuffled, for 174 texts of the 78 queries, and all matched.
TPC-H had scale 1. SSB's tables were derived from it, and ClickBench had a million synthetic rows; the texts of these two were reconstructed, not copied from
their repositories. ClickBench's ties were broken by further sort keys.

TPC-H query 19 took 8 s until each table was filtered by its part of the `OR`, and 0.7 s afterwards; the machine was shared, and less busy the second time.
The latest status of 2 million orders in 6 million events matched with `MAX_BY`, with `ROW_NUMBER` and with a self-join, in 2 to 3 s each.
