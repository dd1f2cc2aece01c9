# SEEN-5: three observations of large runs

**Found by** the benchmarks. **Not reproduced**, at smaller sizes.

| Observation | Run | Result |
|---|---|---|
| A file load of 20 GB had not finished after 400 s | 86 zstd files with 20.5 GB of very repetitive CSV, into 256 buckets of 3 replicas; 4 nodes of 1 GiB on 8 cores and tmpfs | 172 million rows in 16 s, with the right count and sum. The 400 s were those of the whole `file-load` scenario, which generates its input, loads it three times, and paces the last load. That scenario was not repeated, for lack of disk space |
| 19 of 24,788 queries failed on 240 nodes | `day` on 5 nodes, as in [SEEN-3](seen-3-stalls.md) | The failures that were read were late answers. The original ones were refusals of concurrent large aggregates, which is PROMISE-12. 240 nodes were not run |
| Nothing committed for 46 s after a recovery with 100 million labels | None: it needs an hour and 30 GB | [That run had no client](../recovery-with-data-loss.md#a-sole-voter-while-its-learners-download) in those 46 s |
