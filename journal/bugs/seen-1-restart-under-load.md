# SEEN-1: queries failed while a node restarted under load

**Found by** the benchmark, in three runs. **Not reproduced**, at a much lower rate.

One run of `bench --scenario kill-node --node-heap-mb 1024 --coordinator-heap-mb 256 --coordinator-setting removal-delay-seconds=1
--utilization 0.6 --query-rate 100 --duration 10s` had 8 cores, which other work shared. At 135 pushes a second, no query failed and
no push was retried. The slowest query, during the restart, took 1.2 s.

The original 900 to 1,700 pushes a second were not reached. [SEEN-3](seen-3-stalls.md) shows how a restart on saturated cores
delays queries.
