# Black Friday on 240 machines

The [rehearsal](black-friday-rehearsal.md) left these questions, which need separate machines:

1. On 16 machines: how long do a node's threads wait for a processor, and does background work at a low priority delay the packets of the tunnel?
2. On 240 machines: do the fixes for merges, full scans, views and placement hold through the same faults?
3. On the final code: do all loads hold together for 15 minutes, and what saturates first when each is raised?
