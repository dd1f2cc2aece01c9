# Bugs

Each entry has the cause of a bug, its fix, and what remains. [Known issues](../../docs/known-issues.md) lists the open ones.

## Lost or doubled data

- [LOSS-1: nodes skipped a commit whose entry failed on one coordinator](loss-1-partly-applied-entry.md)
- [LOSS-2: a late mount or a live copy gave wrong rows, or deleted data files](loss-2-exchanged-directory.md)
- [LOSS-3: lost prepared rows were not rebuilt](loss-3-lost-prepared-parts.md)
- [LOSS-4: a replica with unreported gaps counted as complete](loss-4-unreported-gaps.md)
- [LOSS-5: a peer that had missed a promotion admitted an emptied coordinator](loss-5-missed-promotion.md)
- [LOSS-6: nodes followed a coordinator of another cluster](loss-6-coordinator-of-another-cluster.md)
- [LOSS-7: a member change split the log while a voter ran 0.1.0](loss-7-member-change-with-release-0.1.0.md)
- [LOSS-8: an accepted DELETE made its table unreadable](loss-8-delete-makes-table-unreadable.md)
- [LOSS-9: a finished backup could not be restored](loss-9-unrestorable-backups.md)
- [LOSS-10: another backup replaced a finished snapshot](loss-10-replaced-snapshot.md)
- [LOSS-11: one filling disk emptied the recycle bin, however little that freed](loss-11-recycle-bin-on-filling-disk.md)
- [LOSS-11, second find: a filling disk emptied the recycle bin, and freed nothing](loss-11-space-not-yet-freed.md)
- [LOSS-12: empty or expired partitions evicted rows from the recycle bin](loss-12-replica-limit-evicts-rows.md)
- [LOSS-13: a DELETE destroyed rows in the recycle bin](loss-13-delete-reaches-recycle-bin.md)
- [LOSS-14: REVERT LOAD read listed times in another zone](loss-14-revert-time-zone.md)
- [LOSS-15: REVERT LOAD removed rows from every table with the label](loss-15-revert-in-several-tables.md)
- [LOSS-16: a prepared statement ran in the database of a later `USE`](loss-16-prepared-statement-database.md)
- [LOSS-17: statements and transactions resolved a table's name twice](loss-17-names-during-swap.md)
- [LOSS-18: one syntax error dropped many rows, and counted as one or none](loss-18-uncounted-rows.md)
- [LOSS-19: `BatchingWriter` dropped one record per batch](loss-19-batching-writer-header.md)
- [LOSS-20: the Java client changed option values](loss-20-non-ascii-options.md)
- [LOSS-21: an absent locale corrupted command arguments](loss-21-absent-locale.md)
- [LOSS-22: a file overwrite undid later removals, and `dataRemoved` was wrong](loss-22-file-overwrite-undoes-removals.md)
- [LOSS-23: a file load committed with missing files, missing rows or wrong values](loss-23-silent-source-errors.md)
- [LOSS-24, LIMIT-3: a Kafka log that was truncated and regrew was not detected](loss-24-kafka-truncation.md)
- [LOSS-25: repeating a CREATE ROUTINE LOAD with `force` skipped or doubled records](loss-25-repeated-create-with-force.md)
- [LOSS-26: one wrong clock, or an aborted load, expired current partitions](loss-26-wrong-clock-expires-partitions.md)
- [LOSS-27: a restart kept the replica on the disk that had failed](loss-27-rebuilt-replica.md)
- [LOSS-28: after a failed fsync, unverified bytes replaced the durable copy](loss-28-failed-fsync.md)
- [LOSS-29: a disk from before a purge discarded the table's last copy](loss-29-disk-before-purge.md)
- [LOSS-30: a stale sender changed the transaction of a successor that sent its ID](loss-30-stale-two-phase-sender.md)
- [LOSS-31: recovery dropped a commit that the survivor had synced](loss-31-recovery-drops-synced-commit.md)
- [LOSS-32: batches under `X_UUID_1` and `X_UUID_2` counted as one](loss-32-numbered-uuid-labels.md)
- [LOSS-33: a second recovery reused an epoch number](loss-33-second-recovery-reuses-epoch.md)
- [LOSS-34: DROP COLUMN changed the filter of a Kafka job](loss-34-dropped-filter-column.md)
- [LOSS-35: ADD COLUMN made a Kafka job with `hidden_columns` reject every record](loss-35-hidden-columns-after-add-column.md)
- [LOSS-36: expressions compared a column from the path as text](loss-36-path-column-type.md)
- [LOSS-37: `Push.ofFile` of a pipe committed no rows](loss-37-named-pipe.md)
- [LOSS-38: after ADD COLUMN and a DELETE, nodes stored NULL in the new column](loss-38-delete-hid-added-column.md)
- [LOSS-39: a driver's cached statement ran in the previous database](loss-39-cached-statement-after-use.md)
- [LOSS-40: an upgrade could undo the last reverts of a nearly full table](loss-40-removal-size.md)
- [LOSS-41: `BatchingWriter` stored a second header, or dropped a row per batch](loss-41-batching-writer-second-header.md)
- [LOSS-42: a file overwrite undid a SWAP](loss-42-file-overwrite-undoes-swap.md)
- [LOSS-43: rows after a record that is cut inside a nested array were not counted](loss-43-rows-after-a-cut-record.md)
- [LOSS-44: a DELETE during an upgrade made its table unreadable for release 0.2.0](loss-44-boolean-list-in-delete.md)
- [LOSS-46: a node deleted its newest rows when their missing files were put back](loss-46-files-that-are-put-back.md)
- [LOSS-47: `csv_with_names_and_types` dropped the first row of an input without types](loss-47-missing-line-of-types.md)
- [LOSS-48: an abort destroyed another prepared transaction](loss-48-unused-partition-of-plain-table.md)
- [LOSS-49: `SAFE TO STOP` ignored the recycle bin](loss-49-safe-to-stop-ignores-recycle-bin.md)
- [LOSS-50: a header with another line ending swallowed rows](loss-50-rows-within-a-header-line.md)

## Wrong results

- [WRONG-1: deleted and reverted rows returned after a purge](wrong-1-purged-rows-in-transit.md)
- [WRONG-2: a correlated subquery applied a projection twice](wrong-2-projection-applied-twice.md)
- [WRONG-3: a subquery that named two GROUP BY keys read other columns](wrong-3-correlated-group-keys.md)
- [WRONG-4: decorrelation gave wrong rows](wrong-4-decorrelation.md)
- [WRONG-5: IN and EXISTS repeated rows, and were wrong around NULL](wrong-5-in-subqueries.md)
- [WRONG-6: a second USING join after an outer join lost matches](wrong-6-chained-using-joins.md)
- [WRONG-7: logical operators returned their numeric operand](wrong-7-numeric-conditions.md)
- [WRONG-8: a false condition above ROLLUP returned a total row](wrong-8-rollup-false-condition.md)
- [WRONG-9: LIMIT lost an inner ORDER BY, and ORDER BY read an alias for a column](wrong-9-order.md)
- [WRONG-10: a view returned other values after ADD COLUMN](wrong-10-views-after-add-column.md)
- [WRONG-11: `cinder load` doubled a file after a rename or a rollback](wrong-11-load-after-rename.md)
- [WRONG-12: `cinder load` doubled an edited copy of a loaded file](wrong-12-edited-copies.md)
- [WRONG-13: load expressions compared numeric fields as text](wrong-13-fields-compared-as-text.md)
- [WRONG-14: load expressions ignored the declared separators](wrong-14-expressions-ignored-separators.md)
- [WRONG-15: floating-point values entered exact columns with changed digits](wrong-15-inexact-doubles.md)
- [WRONG-16: the retry of a refused prepared statement stored wrong values](wrong-16-parameter-types-of-refused-execution.md)
- [WRONG-17, CRASH-6 and CRASH-17: REGEXP matched wrongly, looped, or exhausted the heap](wrong-17-regexp.md)
- [WRONG-18: one wrong clock made FOR TIME AS OF omit later loads](wrong-18-time-travel-after-clock-step.md)
- [WRONG-19: one click in the console ran a statement several times](wrong-19-console-repeats-statement.md)
- [WRONG-20: an intact load was reported as removed](wrong-20-removal-status.md)
- [WRONG-21: `INSERT ... VALUES` mixed snapshots, and stored the spelling of numbers](wrong-21-insert-values.md)
- [WRONG-22: date functions, casts and comments differed from MySQL](wrong-22-mysql-semantics.md)
- [WRONG-23: eight small misreads of input](wrong-23-small-silent-misreads.md)
- [WRONG-24: a renamed key, a placeholder name, unmarked UTF-16 and a line of separators loaded wrong values](wrong-24-ambiguous-names-and-lines.md)
- [WRONG-25: DELETE kept, or did not count, rows that committed during its count](wrong-25-delete-count.md)
- [WRONG-26: requests that reported success without their whole effect](wrong-26-false-successes.md)
- [WRONG-26, one part: the Java client took a proxy's 500 for "loaded nothing"](wrong-26-proxy-error.md)
- [WRONG-27: a quotient in a subquery was rounded, and other small faults of statements](wrong-27-small-faults-of-statements.md)
- [WRONG-28: drivers misread NaN and cursor results, and three small faults](wrong-28-small-faults-with-drivers.md)
- [WRONG-29: commands accepted ordinary mistakes](wrong-29-command-mistakes.md)
- [WRONG-30: doubled retries and differing functions beside release 0.1.0](wrong-30-beside-release-0.1.0.md)
- [WRONG-31: a file load read staged files, or one file twice](wrong-31-file-selection.md)
- [WRONG-32: a recovery during a purge left replicas with different rows](wrong-32-recovery-during-purge.md)
- [WRONG-33: SAFE TO STOP ignored a node that has a coordinator's name](wrong-33-node-named-like-coordinator.md)
- [WRONG-34: expressions lost the leading zeros of a path value](wrong-34-path-values-lost-their-text.md)
- [WRONG-35: the start time of a routine load was read in the table's zone](wrong-35-kafka-start-time-zone.md)
- [WRONG-36: a DELETE counted rows that it did not delete](wrong-36-delete-with-hexadecimal-condition.md)
- [WRONG-37: BatchingWriter stored `?` for an unpaired surrogate](wrong-37-unpaired-surrogate.md)
- [WRONG-38: regressions of the project's own planner](wrong-38-planner-regressions.md)
- [WRONG-39: `cinder load` doubled a file that changed during its load](wrong-39-file-changed-during-load.md)
- [WRONG-40: a change event that matched no column loaded as a row of NULLs](wrong-40-delete-flag-as-match.md)
- [WRONG-41: two attempts of a labelled DELETE both reported its rows](wrong-41-overlapping-delete-retry.md)
- [WRONG-42: the text `2` was equal to TRUE](wrong-42-text-compared-with-boolean.md)
- [WRONG-44: a repeated commit succeeded although its table was dropped](wrong-44-commit-of-dropped-table.md)
- [WRONG-45: a revert by pattern skipped the tables in the recycle bin](wrong-45-pattern-skips-recycled-table.md)
- [WRONG-46: a stored `FROM_UNIXTIME` rounded an exact seventh digit](wrong-46-seventh-digit.md)
- [WRONG-47: purged rows returned after a kill during their repair](wrong-47-purged-rows-after-second-restart.md)
- [WRONG-48: `STR_TO_DATE` read a century as a year](wrong-48-century-read-as-year.md)
- [WRONG-49: an edit after an interrupted `cinder load` doubled all rows](wrong-49-interrupted-load-without-markers.md)
- [WRONG-51: a repeated commit was confirmed from a table that a restored copy had replaced](wrong-51-commit-of-replaced-table.md)

## Crashes and outages

- [CRASH-1: a stripe with too few nodes halted all coordinators](crash-1-stripe-without-enough-nodes.md)
- [CRASH-2: compaction of repeated long strings ended every replica](crash-2-repeated-long-strings.md)
- [CRASH-3: a backup or purge after a wide ADD COLUMN ended every replica](crash-3-backup-of-added-columns.md)
- [CRASH-3: compaction after a wide ADD COLUMN ended every replica](crash-3-compaction-added-columns.md)
- [CRASH-4: many new partitions of a wide table ended the coordinators](crash-4-definitions-in-publish-events.md)
- [CRASH-5: large definitions ended the coordinators or stopped the cluster](crash-5-unbounded-definitions.md)
- [CRASH-7: valid Kafka records ended every node](crash-7-large-kafka-records.md)
- [CRASH-8: valid Parquet files ended every node](crash-8-parquet-memory.md)
- [CRASH-9: a renamed string field or a long constant ended nodes](crash-9-assigned-strings.md)
- [CRASH-10: sparse JSON for a table with many string columns ended nodes](crash-10-sparse-json-for-wide-tables.md)
- [CRASH-11: the first zstd or Snappy input ended a node with a full or `noexec` temporary directory](crash-11-native-codecs.md)
- [CRASH-12: a Kafka address that answered in another protocol ended the nodes](crash-12-kafka-wrong-protocol.md)
- [CRASH-13: a chain of 300 ORs ended the node](crash-13-long-conditions.md)
- [CRASH-14: concurrent scans of many wide segments ended every replica](crash-14-footers-of-read-tablets.md)
- [CRASH-15: copies of a large catalog, and open listings, ended a node](crash-15-catalog-copies-and-listings.md)
- [CRASH-16: prepared transactions within the limits ended every node](crash-16-prepared-segments.md)
- [CRASH-18: an `INSERT` of computed strings ended its node](crash-18-insert-memory.md)
- [CRASH-19, second cause: a recycle bin without replicas ended the leader](crash-19-bin-without-replicas.md)
- [CRASH-19: dropping many partitions froze all nodes](crash-19-dropped-partitions.md)
- [CRASH-20: slow statements ignored their timeout and blocked their node](crash-20-slow-statements.md)
- [CRASH-21: one row older than partition_ttl aborted its load at every retry](crash-21-late-row-aborts-load.md)
- [CRASH-22: a disk that an aborted load or a repair had filled was never freed](crash-22-full-disk.md)
- [CRASH-23: a node could not start while DDL statements continued](crash-23-ddl-blocks-start.md)
- [CRASH-23: a starting node adopted dropped coordinators](crash-23-node-never-starts.md)
- [CRASH-23: one unreadable copy of a mirrored file kept a node from starting](crash-23-unreadable-mirror.md)
- [CRASH-24: a new leader counted dead members as responsive](crash-24-dead-member-after-election.md)
- [CRASH-25: stalled uploads or idle MySQL sessions locked all clients out of a node](crash-25-connections-lock-out-clients.md)
- [CRASH-26: with one replica, one corrupt byte blocked the tablet's loads](crash-26-corrupt-last-copy.md)
- [CRASH-27: a restored tablet refused loads until it was merged, which could be never](crash-27-restored-tablet-refuses-loads.md)
- [CRASH-28: a load with rows of two expired days was aborted at every retry](crash-28-retries-with-two-late-days.md)
- [CRASH-29: adding a coordinator of 0.2.0 stopped a finalized cluster](crash-29-added-coordinator-of-earlier-release.md)
- [CRASH-30: listings and computed strings were outside the memory budget](crash-30-listings-and-computed-strings.md)
- [CRASH-31: a query that could never fit first wrote gigabytes to disk](crash-31-spool-before-refusal.md)

## Access control

- [ACCESS-1: SELECT on a view revealed what the view excludes](access-1-views-reveal-excluded-rows.md)
- [ACCESS-2: rejected values reached logs and users with only LOAD](access-2-values-in-messages.md)
- [ACCESS-3: load errors were authorized by outdated names](access-3-reused-names.md)
- [ACCESS-4 and ACCESS-6: jobs read more than their user's grants allowed](access-4-jobs-of-former-administrators.md)
- [ACCESS-5: a node with an untrusted certificate joined](access-5-untrusted-certificate.md)
- [ACCESS-7: any loader could end another user's transaction](access-7-steps-of-another-user.md)
- [ACCESS-8: a purge left values in errors, dropped columns and a checkpoint](access-8-values-after-purge.md)
- [ACCESS-9: small faults of grants, the audit log and metrics](access-9-small-faults.md)
- [ACCESS-10: login times revealed user names](access-10-login-times.md)
- [ACCESS-11: a view revealed the operands of a quotient, and ran with a later user's grants](access-11-views.md)
- [ACCESS-13: a purge left the rows that a recovery had discarded](access-13-purge-after-recovery.md)

## Other broken promises

- [PROMISE-1: the replicas of a node in a restart loop were never rebuilt](promise-1-restart-loop.md)
- [PROMISE-1: a move to a node that could not write never ended](promise-1-unwritable-target.md)
- [PROMISE-2: a node that could not reach the broker or its peers kept its Kafka partitions](promise-2-failing-node-keeps-partitions.md)
- [PROMISE-3: one full, hanging or failing node blocked a file load](promise-3-one-node-blocks-file-load.md)
- [PROMISE-4: two errors or a short outage cancelled a file load, backup or restore](promise-4-job-cancelled-while-progressing.md)
- [PROMISE-5: a stalled S3 request blocked all file loads](promise-5-stalled-s3-request.md)
- [PROMISE-6: open two-phase transactions starved the pushes of their tablet](promise-6-open-transactions.md)
- [PROMISE-7: a routine load paused on valid input, or on a stale Kafka leader](promise-7-routine-load-pauses-on-valid-input.md)
- [PROMISE-8: a slow link, or reconnections to other brokers, stopped a routine load without an error](promise-8-slow-kafka-link.md)
- [PROMISE-9: a push waited 5 s for a leader that was cut off from its peers](promise-9-isolated-leader.md)
- [PROMISE-10: one slow or hanging disk blocked its node's other pushes and merges](promise-10-slow-disk-blocks-others.md)
- [PROMISE-11: adding a disk took the full one out of service](promise-11-added-disk.md)
- [PROMISE-11: a briefly full disk left two replicas in one rack](promise-11-racks-after-full-disk.md)
- [PROMISE-12: the query of a disconnected MySQL client kept running](promise-12-abandoned-queries.md)
- [PROMISE-13: a query with a large result failed with the node that streamed it](promise-13-streaming-node-dies.md)
- [PROMISE-14: a burst of zstd pushes evicted itself](promise-14-zstd-bursts.md)
- [PROMISE-15: `cinder load` could never load 50 MB over a slow link](promise-15-slow-link.md)
- [PROMISE-16: unprepared transactions outlived their clients, or failed after a move](promise-16-unprepared-transactions.md)
- [PROMISE-17: after a restore, resent batches conflicted, and a commit was not found by its ID](promise-17-labels-after-restore.md)
- [PROMISE-18: a purge waited for a dropped node, or named no remaining work](promise-18-purge-waits.md)
- [PROMISE-19: twelve forms of documented SQL failed](promise-19-valid-queries-fail.md)
- [PROMISE-20: ordinary queries were refused for memory on an idle cluster](promise-20-query-memory.md)
- [PROMISE-21: valid input was refused](promise-21-valid-input-refused.md)
- [PROMISE-22: refused pushes and full disks were not reported](promise-22-unreported-failures.md)
- [PROMISE-23: three statements failed or hung beside release 0.1.0](promise-23-statements-beside-release-0.1.0.md)
- [PROMISE-24: SIGTERM dropped running MySQL statements](promise-24-sigterm-drops-mysql-statements.md)
- [PROMISE-25: wrong exit codes, and small false statements of the manual](promise-25-exit-codes-and-small-statements.md)
- [PROMISE-26: the console showed stale, cut or false states](promise-26-console-states.md)
- [PROMISE-27: after a move, a prepared transaction blocked the purges of other tables](promise-27-purge-after-move.md)
- [PROMISE-28: tablets without a live copy filled the quota of moves](promise-28-lost-tablets-fill-quota.md)
- [PROMISE-29: `BatchingWriter.close` kept a rerun from resuming](promise-29-batching-writer-close.md)
- [PROMISE-30: a commit ignored the rows in its body](promise-30-rows-in-commit-request.md)
- [PROMISE-31: valid statements and jobs of 0.2.0 failed after the upgrade](promise-31-statements-of-0.2.0.md)
- [PROMISE-32: a query that could never fit got a retryable error](promise-32-query-refused-by-its-own-scans.md)
- [PROMISE-33: an idle node refused a Parquet push](promise-33-parquet-refused-by-its-own-segments.md)
- [PROMISE-34: a record that could never fit got a retryable error](promise-34-record-refused-by-its-own-input.md)
- [PROMISE-36: `SAFE TO STOP` counted a node without free inodes](promise-36-disk-without-inodes.md)
- [PROMISE-39: a query that fits on another node gets a permanent error](promise-39-permanent-error-for-own-scans.md)
- [PROMISE-42: Full disks cancelled a restore, and failed the duplicate of a committed push](promise-42-full-disks-end-restore.md)
- [PROMISE-43: the backup of a restored table restored without its oldest partition](promise-43-age-of-twice-restored-table.md)
- [PROMISE-44: a push that fits got `LIMIT_EXCEEDED`](promise-44-read-ahead-counted-as-unavoidable.md)
- [PROMISE-45: a corrupt footer of one table blocks the purge of another](promise-45-corrupt-footer-blocks-purge.md)
- [PROMISE-46: a query failed if a node's readiness changed during a sort](promise-46-readiness-during-sort.md)
- [A push to full disks reported NO_QUORUM](push-error-for-full-disks.md)
- [Seeds that missed the limit for convergence](convergence-failures.md)

## Inherent limits

- [LIMIT-1: nodes did not notice that all coordinators had lost recent statements](limit-1-undetected-old-coordinator-disks.md)
- [LIMIT-2: two senders on one host that name only a reused label](limit-2-senders-without-ids.md)
- [LIMIT-4: `1.234` was stored as a fraction beside a rejected `1.234.567`](limit-4-grouping-points.md)
- [LIMIT-5: with one of three coordinators dead, the restart of another stops the group](limit-5-restart-beside-a-dead-coordinator.md)
- [LIMIT-7: a failed StarRocks task leaves prepared transactions](limit-7-abandoned-prepared-transactions.md)
- [LIMIT-8: shared addresses and shared labels](limit-8-shared-addresses-and-labels.md)
- [LIMIT-9: connectors that change their labels can load a batch twice](limit-9-connectors-that-change-labels.md)
- [LIMIT-10: a data directory and the cluster secret together expose fast password hashes](limit-10-fast-password-hashes.md)

## Faults that were seen once

- [SEEN-1: queries failed while a node restarted under load](seen-1-restart-under-load.md)
- [SEEN-2: low throughput and stalled uploads in reconnect bursts](seen-2-reconnect-bursts.md)
- [SEEN-3: a node that had just started answered no query for seconds](seen-3-stalls.md)
- [SEEN-4: nodes of 96 and 128 MiB ran out of heap](seen-4-small-heaps.md)
- [SEEN-5: three observations of large runs](seen-5-large-runs.md)
- [SEEN-6: the leads of the test of input formats](seen-6-formats.md)
- [SEEN-6: leads about mixed releases, purges and full disks](seen-6-mixed-releases.md)
- [SEEN-6: leads about queries](seen-6-query.md)
- [SEEN-6: leads from the tests of sources, clients and library assumptions](seen-6-sources-and-clients.md)
- [SEEN-6: the leads about storage](seen-6-storage.md)
- [SEEN-6: the leads of the stress test](seen-6-stress.md)
- [SEEN-6: a torn log record could keep an old segment of a recycled file](seen-6-torn-log-record.md)

## Tests

- [TEST-1 to TEST-5: tests that had been loosened](test-1-to-5-loosened-tests.md)
- [TEST-6: `day` accepted late queries, and fault scenarios had no control](test-6-day-and-control-run.md)
