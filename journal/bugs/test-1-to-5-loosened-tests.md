# TEST-1 to TEST-5: tests that had been loosened

**Found by** an independent review of the history, run by a model.

| ID | Loosened to | Now |
|---|---|---|
| TEST-1 | A shared tablet merged 80 pieces instead of 800, because jobs began to add stripes | `FileLoadFaultTest.mergesHundredsOfPiecesPerSharedTabletOfSeveralDays` gives it 800 again |
| TEST-2 | A slow start of 20 s | 30 s, in the code and in `SlowStartTest` |
| TEST-2 | `LoadAdmissionTest` required the oldest 15 loads instead of 25 | Unchanged, see below |
| TEST-3 | Each push test waited two quorum timeouts before its leak check | Only the two tests whose replica never answers wait |
| TEST-3 | The stress client retried for 3 minutes instead of 3 times | Unchanged, see below |
| TEST-4 | `steady` allowed each replica one more segment per 8 MiB of the whole table | Per 8 MiB of the largest tablet, so the limit is 20 again below that size |
| TEST-5 | An independent checker accepted the early expiry of the recycle bin | LOSS-11 is fixed and has its own tests |

**Admission.** The earlier test pinned a policy that served a short queue only from its old end. Both ends are served now, and
25 old loads beside the 30 newest exceed what the simulated server finishes in 5 s. The current test requires 45 named loads
instead of 35, and forbids 440 instead of 430. The policy costs the 16th to 25th oldest loads their turn.

**Stress.** With 3 attempts, a refused batch was no failure at all. The run now fails for one that never loads, and sends the
first three attempts as before.

**Cost.** A restarted node gets clients' scans 10 s later, unless it has the only available replica.
