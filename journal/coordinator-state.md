# The coordinator's state and its clock

These choices come from reasoning and tests. The rejected options were not built, so there are no comparative timings.

## Expiry without a wall clock

The plan was to expire by the leader's timestamp. If a wall clock jumps a year ahead, that deletes the history and every
label with a retention, and a retry then loads twice. Forcing timestamps to be monotonic adds a second failure: after the
clock returns, nothing expires for a year. Entries therefore carry a second time, which each leader advances by its
monotonic clock. It costs one entry every 10 s in an idle cluster, and expiry is late by the time without a leader.

## Versions live in the binding records

Writing each tablet's version would add 32 store writes to a commit of 32 tablets. The binding record has the same
numbers, so a commit writes only that, and a partition's versions are checkpointed when its records are released. A
commit is then five writes for any number of tablets. Loading the state must combine both sources; `ReloadTest` reloads
one member after each of 400 random operations and compares its store with that of a member that only replayed.

## Smaller decisions

- `DataRemoved` first compared log indexes, on paper. A commit and a truncation can share one entry, so a label stores
  the table's removal count instead.
- Refused DDL is deduplicated too. Otherwise a late copy of a refused `DROP TABLE` would drop a table created since.
- Clients probe for a confirmed leader instead of repeating requests. In `ClientTest`, 1,000 requests that wait 3 s for
  an election cause fewer than 200 frames, and all finish within 200 ms of virtual time after it.
- Placement first broke ties by node ID. With 240 nodes in two racks and 900 replicas, nodes of the first rack got 5
  replicas where 3 or 4 were expected. Scattering the ties fixed that.
