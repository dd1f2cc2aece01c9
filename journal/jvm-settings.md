# JVM settings and cold starts

## Problem

After 20 s of warm-up, the reference workload in 1 MB batches still spent 15 of 60 CPU-seconds in the optimizing
compiler, C2. Without a warm-up it ran at 3.5 MB per CPU-second, with 59 of 142 seconds in C2.

## Trials

Each row is one run beside its control, at the same time on other cores. Rows cannot be compared with each other,
because the host's speed varied by a factor of two.

| Change | Measure | Control | Changed | Kept |
|---|---|---|---|---|
| Transparent huge pages | MB per CPU-second | 15.9 | 18.9 | Yes |
| Parallel collector | The same | 18.9 | 18.8 | No |
| Parallel collector and compact object headers | The same | 42.6 | 43.1 | No |
| Scalar kernels only | The same; cold | 18.9; 3.5 | 18.8; 3.8 | No |
| C2 only for the row path, by compiler directives | The same; cold | 21.5; 6.1 | 20.9; 7.3 | No |
| Less inlining, and a young generation of 256 MB | The same; cold | 21.5; 6.1 | 31.6; 7.6 | Yes |
| Lower C2 thresholds | The same; 4 KB pushes a second | 42.6; 2,624 | 43.0; 2,996 | Yes |
| Warm-up until the vector kernels stop allocating | MB per CPU-second, cold, closed loop | 3.5 | 3.4 | No |
| Warm-up of at least 400 batches | CPU-seconds of load threads in the first 15 s, open loop | 31 | 6 or less | Yes |

Inlining and the young generation were changed together, but show in different threads: C2 fell from 11.4 to 3.9 s, and
the system time of the background threads from 7.1 to 1.7 s.

## Wrong guesses

- That the vector kernels make a cold node slow. With eight closed-loop clients they hardly matter. They do when an
  open loop keeps every load thread busy while the compiler needs the cores.
- That protocol code does not need C2. The directives saved 7.4 s of compilation, but the event loops went from 11.9 to
  15.9 s, and that cost would never end.

[push-overhead.md](push-overhead.md) and [small-pushes.md](small-pushes.md) have later trials.
