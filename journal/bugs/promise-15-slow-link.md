# PROMISE-15: `cinder load` could never load 50 MB over a slow link

**Found by.** An independent test of the clients, run by a model.

**Symptom.** At 1 MB/s, each attempt was cut after 40 s while it progressed, and the command failed after 2 minutes.

**Cause.** The Java client's timeout covered the whole attempt, and assumed 5 MB/s.

**Fix.** `AttemptTimer` restarts the timeout whenever the connection takes a part of the body. The allowance for the size remains,
since sockets and proxies buffer the end of an upload.

**Test.** `CinderClientTest.waitsForUploadThatProgressesBeyondTheTimeout`.

**Cost.** A node that stalls in the middle of an upload is noticed later, by the time that the upload had run. An upload of over 10
minutes still needs the load option `timeout`, which its error names.
