# Seeds that missed the limit for convergence

## Problem

At commit f943822c, 4 of the first 1,000 seeds from 3001 missed the simulation's limit of 60 s for convergence. So did seeds 172
and 257 with `--rewrites`. None gave a wrong answer. Logging the outstanding work at each poll showed two causes. The message at the
timeout was misleading in two seeds: it named a compaction, which an unrelated view flush had just made due.

## A hole that no flush reached

Seeds 3132, 3400, 3720 and 3732, and 172 with `--rewrites`.

A coordinator does not store which commits had view deltas. After a reload, it reported every commit of the base partition as evicted. A
replica then has a hole until a flush reaches that position. If the partition had only a closed generation, and later commits had no deltas,
the flush ended before that position. The replicas counted as lagging until the next load with deltas.

Without an open generation, the evicted position is now the end of the closed one.

## Moves of emptied tablets waited for the checkpoint interval

Seed 257 with `--rewrites`.

A move ends when a checkpoint of its target covers it. A node skips the checkpoint interval after a repair, and for a new replica at version 0.
A load tablet whose rows are all [rewritten](../bucket-rewrite.md) has versions but nothing to repair, so neither applied. Each such move took
3 s, and a move with rows took 0.4 s. Such a replica now starts a checkpoint too.

The first guess was that there were too many tablets. This seed had started only 23 moves when it timed out.

## Small tablets moved two a second

Seeds 18400232 and 18400237, which were first blamed on splits of key tables. A trace of the log's commands showed otherwise. A node that
had been paused for 13 s was evacuated, and the rebalancer then refilled it with tablets of a few hundred bytes. Its quota was one move, and
a move takes a pass and a heartbeat whatever its size. A real cluster has such tablets too: every one that is rewritten or tiered.
Balancing may now run four times as many moves of tablets below 1 MiB. Only the second seed still failed at the commit that was traced.

## Result of the first two changes

With both changes, the first 1,000 seeds from 3001 pass, and so do seeds 1 to 500 with `--rewrites`, which have 10,701 rewrites. The first change
alone fixed its five seeds, and not seed 257.
