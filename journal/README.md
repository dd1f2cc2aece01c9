# Journal

The journal records how Cinder got its design. Its figures are those of their time; [Performance](../docs/performance.md) has the
current ones. It has four kinds of entries:

- A [decision](#decisions) states a problem, the options that were tried with their measurements, and what failed.
- A [run](#runs-and-measurements) reports a benchmark, and where its time went.
- A [check](#checks) describes how the promises were tested.
- A bug has its cause, its fix and what remains. Bugs are in the directory `bugs/`, which has [its own index](bugs/README.md).

## Decisions

### Pushes and transactions

- [Waiting to share an fsync](batching-delays.md)
- [Memory of the load pipeline](load-memory.md)
- [The end of an overload](overload-drain.md)
- [Overload under blind retries](overload.md)
- [Resending and pacing prepares](prepare-pacing.md)
- [20,000 pushes a second through one leader](push-batches.md)
- [The fixed cost and the tail latency of a push](push-overhead.md)
- [Requests that name a reused label](reused-labels.md)
- [Toward one pass from the socket to the columns](row-path-one-pass.md)
- [The row path](row-path.md)
- [A slow receiving node refuses pushes](slow-receivers.md)
- [The CPU time of a 64 KB push](small-pushes.md)
- [A transaction is a list of table writes](table-writes.md)
- [Client-driven two-phase commit](two-phase-commit.md)
- [Safe defaults for two-phase and unlabelled loads](two-phase-defaults.md)
- [Child tables, and other loads into several tables](child-tables.md)
- [Work leaves slow nodes](slow-nodes.md)
- [What the slowest requests on 240 machines waited for](slowest-requests.md)

### Input formats

- [Ambiguous text input](ambiguous-text-input.md)
- [Reading Avro through the JSON reader](avro.md)
- [Exact values in loads and INSERT](exact-values.md)
- [Contracts for positions, headers and exporters](input-contracts.md)
- [Misspelled JSON keys](json-key-spelling.md)
- [Parquet page decoding](parquet-page-decoding.md)
- [Cutting input at record boundaries](splitting-input.md)
- [Parsing CSV and JSON](text-parser.md)

### File and Kafka loads

- [Why a file load slowed pushes and queries](file-load-interference.md)
- [File loads: writing each row once](file-load-runs.md)
- [File loads: staging and split boundaries](file-load-staging.md)
- [Kafka quotas, paused brokers and many brokers](kafka-field-faults.md)
- [Kafka offsets and task assignment](kafka-offsets.md)
- [A topic of 1,000 partitions](kafka-partitions.md)
- [Why Kafka records were visible late, and what idle jobs cost](kafka-visibility.md)
- [The labels of `cinder load`](load-command-labels.md)
- [One exact rule for `cinder load`](load-command-rule.md)

### Storage

- [Rewriting finished partitions by bucket](bucket-rewrite.md)
- [Compaction: what to merge, and on which replica](compaction.md)
- [Delete vectors](delete-vectors.md)
- [The merge kernel](merge-kernel.md)
- [Windows, tiles and packed rows](packed-rows.md)
- [Packs: a live day without a merge](packs.md)
- [Segment codec](segment-codec.md)
- [Copying a segment between nodes](segment-copy.md)
- [Segment sections and column bounds](segment-sections.md)
- [A segment store for several large disks](segment-store.md)
- [Shared tablets: a push that costs the same on any number of buckets and nodes](shared-tablets.md)
- [Node metadata: one checkpoint and one install operation](storage-metadata.md)
- [Writing large loads once, and the merges of a whole day](write-once.md)
- [Tiering](tiering.md)
- [Standby databases](standby.md)

### Materialized views and key tables

- [Key tables against their peers, and the cost of many buckets](key-comparison.md)
- [Splits of key tablets](key-splits.md)
- [Storage of key tables](key-storage.md)
- [Loads, deletes and column changes of key tables](key-table-loads.md)
- [Materialized views](materialized-views.md)
- [Merges that combine rows](merge-rule.md)
- [Queries of views under faults](view-queries-under-faults.md)
- [View deltas in memory](view-buffers.md)
- [Partial updates and UPDATE](partial-updates.md)

### Queries and SQL

- [A type rule instead of error bounds](explicit-rounding.md)
- [Hints, variables and properties that were ignored](ignored-hints.md)
- [Join order](join-order.md)
- [Large results and INSERT SELECT](large-results.md)
- [Cursors in the MySQL protocol](mysql-cursors.md)
- [The project's own binder and decorrelator](own-planner.md)
- [Parallel large results take turns](parallel-results.md)
- [The fixed cost of a dashboard query](query-cost.md)
- [Calcite plans, and Cinder's own operators execute](query-execution.md)
- [Queries reserve memory before they allocate it](query-memory.md)
- [Queries under overload](query-overload.md)
- [Speed of the dashboard queries](query-speed.md)
- [A scan accepts a node's result only when it is complete](scan-failover.md)
- [One statement layer behind HTTP and MySQL](sql-front-ends.md)
- [One grammar](sql-grammar.md)
- [SQL transactions (LIMIT-6)](sql-transactions.md)
- [Exports publish staged files](exports.md)
- [Nested values are canonical JSON text](nested-types.md)
- [Large aggregates are divided by rescanning](spread-aggregates.md)
- [Clients, existing definitions and listings](clients-and-listings.md)

### Corrections, backups and schema changes

- [Backup and restore](backups.md)
- [Reverts, deletes and earlier snapshots](corrections.md)
- [A restored copy replaces a table only on request (WRONG-51, PROMISE-17)](explicit-table-replacement.md)
- [The recycle bin, the audit log and table changes](recycle-bin.md)
- [Adding and dropping columns during loads](schema-changes.md)

### Coordinators and placement

- [A commit in two round trips and two syncs](commit-latency.md)
- [The restart rule for coordinators](coordinator-restart-rule.md)
- [The coordinator's state and its clock](coordinator-state.md)
- [A majority of an even number of voters](even-quorums.md)
- [Work without loads](idle-work.md)
- [Unreachable and slow leaders](leader-failures.md)
- [No job costs the leader its term](leader-task-bounds.md)
- [The leader's time per push](leader-throughput.md)
- [When the restart rule has too few witnesses](old-coordinator-disks.md)
- [The Raft log, snapshots and timeouts on MicroRaft](raft-log-and-snapshots.md)
- [What the rebalancer equalizes](rebalancing.md)
- [Rebuilding a lost node](rebuild.md)
- [Recovery with data loss](recovery-with-data-loss.md)
- [The recovery of a slow, paused or restarted node](slow-node-recovery.md)

### Processes and operation

- [Slow password hashes at thousands of requests a second](authentication.md)
- [What the console says about faults](console-health.md)
- [Which thread runs the internal sockets](event-loop-sockets.md)
- [One memory budget per process](memory-budget.md)
- [Rolling upgrades start from feature level 3](upgrade-from-level-3.md)
- [Checking that nothing new precedes finalizing](upgrade-checks.md)

## Runs and measurements

- [Release 0.3.0 on 240 machines](240-machines-0.3.0.md)
- [The user's day on 240 machines, after the redesigns](240-machines.md)
- [Baseline](baseline.md)
- [Generating and checking the benchmark's data](benchmark-generator.md)
- [Benchmarks of releases 0.1.0 to 0.3.0](benchmarks-of-earlier-releases.md)
- [Black Friday's rates on real machines](black-friday-rates.md)
- [All of Black Friday's loads together](black-friday-rehearsal.md)
- [Black Friday on 240 machines](black-friday.md)
- [Live latency during a reconnect burst](burst-latency.md)
- [CPU time of a whole cluster](cluster-cpu.md)
- [Checking every answer from several client machines](distributed-benchmark.md)
- [JVM settings and cold starts](jvm-settings.md)
- [Against ClickHouse and DuckDB](peer-comparison.md)
- [Scale](scale.md)
- [Measuring the steady state](steady-state.md)
- [Sharing a small node between requests and background work](cpu-sharing.md)
- [Tail latency under node faults and file loads](tail-latency.md)
- [Two hours with expiry](two-hour-run.md)

## Checks

- [Checks before release 0.4.0](release-0.4.0.md)
- [The whole-cluster simulation](cluster-simulation.md)
- [Fourteen contradictions in the manual, and LIMIT-11 and LIMIT-12](contradictions.md)
- [Known traps and their tests](known-traps.md)
- [An independent check of the promises](promise-check.md)
- [The check of the promises before 0.4.0](promise-check-0.4.0.md)
