# What the console says about faults

## Problem

In a browser, 0.1.0 showed the same counters for a harmless node failure and for the loss of an only copy. With a dead
coordinator the page looked healthy for 31 s, and with a paused serving node indefinitely: one refresh waited for all its
requests, without a timeout. Its plots summed the nodes' push counters, which include prepared pushes and omit file loads.

## Decisions

The rejected options were not built.

- **The leader classifies tables**, from the tablets of silent nodes and the reported gaps. The page could have listed
  every tablet instead, but that costs as much in a healthy cluster, and shows no gaps.
- **Not the rule of `SAFE TO STOP`.** That one counts a replica only after a checkpoint that follows its assignment, which
  would report every new partition as unavailable. Only a node's own return needs such a checkpoint here.
- **A shared tablet without a majority does not block loads**, while its stripe has another. With two of four nodes killed,
  pushes into an existing and into a new partition succeeded, as the banner said. A loader considers only one tablet per
  node, so the banner is optimistic if very few tablets of a wide stripe remain.
- **An overdue request warns, and keeps waiting**, so the server's own error replaces the warning, and a resumed node
  clears it at once.
- **The leader counts commits**, because only it sees every kind of load commit.

## Results

Chromium, three coordinators and four nodes on one busy machine; one run each.

| Fault | Time until the banner changed |
|---|---|
| Serving node paused, and resumed | 3.3 s, and 0.3 s |
| Leader killed; then the next leader | 1.2 s; 2.6 s |
| Node killed; then the holder of an only copy | 2.3 s; 2.4 s |

After 334 pushes and one file load, the plotted total equalled the table's 4,892,536 rows. A node that returned with an
empty disk left its unreplicated table unavailable. Heartbeats do not carry a disk's reserve, so a full disk changes no banner.
