# Which thread runs the internal sockets

## Problem

All protocol state belongs to one event loop. A 4 KB push causes many small messages, and the target is 5,000 such pushes
a second on 8 cores. With separate network threads, each received and each sent message wakes another thread.

## Options and measurements

Two transports in one JVM exchanged 100-byte frames over loopback. The second variant handed each frame to another thread
and handed the reply back, as separate network threads would; it existed only in this experiment. The 8-core virtual machine
had a load average of about 3. Figures are process CPU microseconds per round trip, for each run.

| Frames in flight | Sockets on the event loop | With hand-offs |
|---|---|---|
| 1 | 103, 67, 108 | 275, 242 |
| 64 | 3.3, 2.0 | 6.7, 5.0 |

A round trip of 250 KB frames on the event loop cost 575 and 318 microseconds for both sides together.

## Decision

All internal sockets run on the event loop: the hand-offs cost 2 to 3.6 times the CPU. The first plan kept bulk traffic on
its own thread. At about a millisecond per megabyte for sender and receiver together, a node's share of the design rate
takes a few percent of the loop, so one thread was simpler. Each flush writes at most 512 KB before other tasks run.

The table also shows that the number of wake-ups matters far more than the number of messages: 64 frames in flight cost
about a thirtieth each. So a flush is queued behind the pending tasks, and their frames share one write.

TLS encrypts on the same thread. That was not measured here.
