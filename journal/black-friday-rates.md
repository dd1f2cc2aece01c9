# Black Friday's rates on real machines

These questions need separate machines, because processes on one machine share their processors, their disk and their compiled code:

1. On 48 machines with a fifth of the load: what do pushes, view deltas and dashboard queries cost on slow, lightly used nodes?
2. On 240 machines: do 667 pushes and 5,000 queries a second hold together, with views, and through faults?
3. There, do 20,000 small pushes a second, and 1 GB/s from Kafka, meet their latencies?
4. On 24 machines: do key tables take 500,000 changes a second?
