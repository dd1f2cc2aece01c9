# CRASH-11: the first zstd or Snappy input ended a node with a full or `noexec` temporary directory

**Found by** an independent test of field conditions, run by a model.

**Symptom.** One push, retried on the next node, ended all three with an `UnsatisfiedLinkError`.

**Cause.** Three codecs extract a native library at their first use, and an `Error` on a worker ends the process.

**Fix.** A node loads the libraries when it starts, and logs those that it cannot load. Input that needs one gets the retryable
`DISK_FAILURE`, which names the directory's requirements.

**Rejected.** Refusing to start: the node serves all other input, and its disk may be full because it must compact.

**Test.** `NativeCodecTest`.

**Cost.** Each start extracts about 3 MB, of which a killed process leaves Snappy's and Brotli's files behind.
