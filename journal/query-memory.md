# Queries reserve memory before they allocate it

## Problem

A node with a 128 MB heap exited with `OutOfMemoryError` while it merged a large aggregate from 30 nodes. Operators
reported their size after each batch, and reading the code showed what that missed:

- Each of 30 nodes could answer with 2 MB per task before the receiver had counted any of it.
- A growing array exists twice, and a repeated dictionary entry expands to 4,096 copies when a batch is copied or encoded.
- Chunks, decoded dictionaries, expression vectors and plans were not counted, and each string function had its own limit.
- Each task of a scan had the whole limit of one query, and any number of queries could run.

## Decision

One tree of accounts per query or scan, over one pool. Structures grow through their account, which charges the new array
first. A page request states its maximum size, for which the caller has already reserved memory; a row that exceeds it is
announced and fetched by the next request.

A query waits only before it starts. Waiting while holding memory can deadlock across nodes, so later growth is refused.
Spilling was not built.

## What the test found

`QueryMemoryTest` sends 12 kinds of oversized query to two nodes with 128 MB heaps while pushes continue.

| Run | Result |
|---|---|
| First three | Nodes still died. In one heap dump, 86 MB was scratch memory of compaction, for strings of 40 KB |
| After merges were bounded; 24 queries at once | All were refused with a memory error, and every push succeeded |
| 144 queries at once, twice | The same. In the first, up to 109 MB was live after a full collection. Dumps of the second had load and merge scratch memory, the log cache and jar indexes at the top |

## Wrong guesses

- A page's size was first proportional to its request's share of the tablets. A retry on 240 nodes would then have had
  pages of about 150 bytes. Pages now start at one node's share and double. This was found by calculation.
- A test of 40 nested subqueries that each use a column twice was meant to check the limit on inlined expressions. It
  ran for ten minutes in Calcite's derivation of monotonicity, which is now off. Planning still ignores the timeout.

The 1 KiB per token that is charged for a plan is an estimate, and was not measured.
