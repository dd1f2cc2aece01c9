# SEEN-2: low throughput and stalled uploads in reconnect bursts

**Found by** the benchmark. **Only the lower throughput was reproduced.**

One run of `bench --scenario reconnect-burst --node-heap-mb 1024 --coordinator-heap-mb 256` had 8 cores for the cluster and its
clients, which other work shared. Every batch loaded, no query failed, and no live push was retried. The second user got 46%.
Throughput was 71% of the control's, which misses the target of 85%. Nothing was changed.

Exhausting `tcp_mem` was not tried, because it affects the whole machine.
