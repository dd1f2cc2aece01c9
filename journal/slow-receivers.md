# A slow receiving node refuses pushes

## Problem

On 240 machines, the pushes of 2 to 6 s nearly all had one of two receiving nodes, whose hosts had lost half of their CPU time.
Server time had a p99 of 0.3 s, so most of the delay was in the upload.

## Options

| Measure of slowness | Outcome |
|---|---|
| Encoding time per byte | Not built: it omits the upload |
| Stolen CPU time | Not built: it misses slow links and disks, and exists only on Linux guests |
| The same client's speed on other nodes | Not built: with thousands of gateways, a sampled peer rarely knows the client |
| The best of the last four pushes of a table, against the median of five peers | Chosen (5438dd8f) |

The best of four keeps one slow client from making a node refuse the others. Peers are asked only after a slow push, so a
healthy cluster sends no messages. A refused label is accepted when it returns, which exempts its client, so every batch loads.

Many clients read a response only after their upload. Discarding the body would cost them the time that the refusal is meant
to save, so the connection closes after 100 ms. Stream load connectors can drop a batch after an error, and are refused only
if they wait for `100 Continue`.

`SlowReceiverTest` shows the refusal and the retry on real processes.

## On 240 machines

The rule rarely applied. Clients saw at most nine closed connections in a phase, and three slow nodes still received many of the slowest
pushes. No run without the rule was made, so no gain is shown. The likely reason is that their best push of four was not
three times slower than the median, because their stolen time comes in bursts.

The refusal and its test were removed in ca79b2b8, for [one signal that all choosers share](slow-nodes.md).
