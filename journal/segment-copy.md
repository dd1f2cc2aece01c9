# Copying a segment between nodes

## Problem

Every merge result goes to two peers, and a rebuild uses the same path. The code showed that a segment was read three
times (verified by the source, sent, and read back by the receiver), one range at a time, on the threads that run merges.
Verifying took longer than the 25 ms hedge, so both sources did it, and the slower one was suspected.

## Options

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Where to verify | One running CRC32C at the receiver. Each section ends with its own checksum, so the total follows from the lengths in the footer | A checksum per range: it would not detect a corrupt source. Fetching the footer first: another round trip, and a second walk of the format |
| How the source learns of corruption | The receiver reports it, and the source verifies before it masks anything | Masking on the receiver's word |
| How to limit a source | It answers at once, and returns the delay before the next request | A queue at the source: with many targets, requests would time out or be hedged, and each retry would add to the queue |
| When to start a second copy | Only while a read waits | After 500 ms, as before: congestion then doubled the traffic |
| Fewer memory copies | Not changed | Mapped files: a read error would hit the event loop. `transferTo`: TLS prevents it, and it blocks on the disk |

## Result

Thread CPU time in ms per MB, while a wiped node of three refills 435 MB without limits. There were three runs each, on a
shared, busy machine. The target's JVM is cold, and the event loops' time includes their idle work during its start.

| | Before | After |
|---|---|---|
| Sources' workers | 0.70 to 0.74 | 0.52 to 0.75 |
| Sources' event loops | 1.2 to 1.3 | 1.3 to 1.4 |
| Target's workers | 3.9 to 4.1 | 2.1 to 2.2 |

The guess that the source's verification was a third of the cost was wrong: from the page cache it costs about 0.15 ms.
Reading ahead and the separate threads were not measured by themselves.

This is not the floor. On the same machine, a bare loop that writes and syncs each MiB costs 0.8 to 0.9 ms per MB, one
that syncs every 8 MiB 0.5, and direct writes 0.2 to 0.3. Direct writes are the next step; the first query would then read
the disk.

## Direct reads

Once merge results were written directly, their source read them back into the page cache for its peers. In a virtual machine, each
new page is a fault on the host. Ranges are now read directly, aligned buffers are reused, and a direct write is not followed by a sync.
In one profile each of 24 nodes, the source's reads fell from 0.81 to 0.20 ms per input MB, and the targets' writes stayed at 0.26 to 0.27.
The cost is one disk read per peer instead of one for both.

Direct writes of the segment log were not built. Its files are recycled, so their pages fault only once, and merges and queries read them soon.
