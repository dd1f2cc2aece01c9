# Checking that nothing new precedes finalizing

**Problem.** Release 0.4.0 adds about 200 record types, 90 components of released records, and 16 kinds of stored records. Each had a
`Feature` by convention. `SchemaTest` shows only that an old process *can skip* a component, and `RollingUpgradeTest` notices only what
changes an answer of its workload. Neither shows that a component stays unused until the upgrade is finalized.

## Options

| Option | Result |
|---|---|
| Read the difference of the schemas, and find each writer | It lists the candidates, but is out of date after the next commit. |
| A check in `RecordCodec` | It needs the cluster's level and the previous schemas in the product. Not built. |
| A Java agent that inspects each encoded value in the upgrade tests | Chosen. `FormatAgent` compares the value with the schema file of the previous release. |
| Compare the checkpoints of two coordinators of different releases | Chosen too, because a changed effect of an old command encodes nothing new. `UnfinalizedClusterTest` does it after loads, corrections and a backup. |
| Replay the logs of the previous release's own tests | Done once, because it needs a patched build of that release. |

## What they found

The agent reported 19 components. 17 were hints, filters or figures that an old process may ignore, and the comment of `FeatureLevel` now lists
them. One came from the scratch cluster of a coordinator's warm-up, which the agent now skips. The last was the record by which the state
machine measures a `DELETE`. Reading that code showed that [LOSS-40](bugs/loss-40-removal-size.md) had returned.

For the replay, release 0.3.0 wrote each log entry with its writes and outcomes while it ran the coordinator's unit tests and 120 seeds of the
simulation. The current state machine then applied those entries, and its records were compared after each one.
Over 401,964 entries with 80 types of commands, only the stored refusals of a `DELETE` at its limits differed: in their size before that fix, and
in their wording, which no command reads.

The comparison of checkpoints passed with LOSS-40 present, because its workload stays far from the limits. The unit tests of the previous
release go to those limits, which makes their logs the better input.

## What no test checks

The agent sees records, not the byte layouts of segments and packs, or the names of functions within a plan. The rollback in both tests
reads the segments with the previous release, and `UnfinalizedClusterTest` tries some of the new functions.
