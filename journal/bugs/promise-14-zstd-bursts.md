# PROMISE-14: a burst of zstd pushes evicted itself

**Found by** an independent test of overload, run by a model.

**Symptom.** 60 gateways with 40 MB each needed 92 s with zstd and 18 s with gzip. 727 admitted uploads failed midway.

**Cause.** A stream was charged for a window that grew with its output to 32 MiB, although its frames declared 2 MiB. When the
memory for streams was full, the stream that grew failed, which was the one with most progress, and a retry took its place.

**Fix.** `ZstdWindows` reads the window of each frame. `LoadMemory` evicts the newest stream of a comparable size for an older one.

**Rejected.** Reserving the most that a stream can need at its admission: a node would accept far fewer gzip uploads at once.

**Test.** `InputDecoderTest.chargesTheLargestWindowThatAZstdFrameDeclares` and `LoadMemoryTest`.

**Cost.** None measured.
