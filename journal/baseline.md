# Baseline

The tag `baseline` is commit 10adbe6, from before the tuning of the whole cluster. It was timed alternately with
217dce7, three times each, with the commands of `docs/performance.md` at 235bb6f. Cells list the runs in order.

| Four workloads at once, on 8 of 32 vCPUs each | 10adbe6 | 217dce7 |
|---|---|---|
| MB per CPU-second, 960 MB in 1 MB batches | 16.9, 29.0, 12.0 | 53.6, 32.0, 22.5 |
| The same in 10 MB batches | 26.6, 57.8, 27.2 | 67.6, 57.3, 36.3 |
| 4 KB pushes a second | 2,029, 2,061, 819 | 5,848, 3,499, 1,896 |
| 67 pushes and 100 queries a second: push p99 ms | No result | 93, 172, 325 |
| The same: query p99 ms | No result | 87, 180, 359 |
| Seconds that the vCPUs waited for the host | 12, 17, 508 | 13, 523, 541 |

The baseline's open-loop warm-up of 20 s had not drained after 75 s in any run, and was stopped. The host became busy
from the second run of 217dce7 on, so only the first and the third pair had like conditions. At 10 MB the new median
lies within the baseline's range.

The runs of 217dce7 went on with these, and their waits above include them:

| One workload at a time | 217dce7 |
|---|---|
| 4 KB pushes a second | 7,327, 5,104, 3,712 |
| MB/s in 10 MB batches, 8 cores | 469, 349, 286 |
| The same, 32 cores | 852, 500, 645 |
