# PROMISE-24: SIGTERM dropped running MySQL statements

**Found by.** An independent test of operator tools, run by a model.

**Symptom.** During a rolling restart, a query of a few seconds ended with `Lost connection to server during query`.

**Cause.** Only the HTTP server drained. The MySQL server closed all its connections at once.

**Fix.** Both drain within the same `drain-timeout-seconds`. A MySQL connection counts as running from the first packet of a command
until its response is sent and its cursors have ended, and is then closed.

**Test.** `ProcessLifecycleTest.nodeFinishesAMysqlQueryAfterSigterm`.

**Cost.** A stop waits for MySQL statements, and for cursors that their clients have left open, up to the timeout.
