# WRONG-19: one click in the console ran a statement several times

**Found by.** An independent test of the console in Chromium, run by a model.

**Symptom.** Behind a relay that closed the connection in place of the response, one `INSERT` stored 2 to 5 rows, and a `SWAP` undid
itself. `KILL` of a console query restarted it.

**Cause.** Chromium repeats a POST when a reused connection closes without a response, and the page never learns of it.

**Fix.** The page fetches a single-use token for each statement of the SQL box. The node that runs the statement first consumes the
token at its issuer, so a repeat fails with `OUTCOME_UNKNOWN`, also on another node.

**Rejected.** Remembering the IDs of finished requests: that fails open after a restart or an eviction, and on another node. Labels
exist only for `INSERT` and `DELETE`.

**Tests.** `ConsoleTest.runsStatementOnceIfItsResponseIsLost` and `acceptsRequestTokenOnceOnAnyNode`.

**Cost.** One more request per statement. A query whose response is lost must be run again by hand.
