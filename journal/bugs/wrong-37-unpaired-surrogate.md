# WRONG-37: BatchingWriter stored `?` for an unpaired surrogate

**Found by** an independent test of clients, run by a model.

**Cause.** `String.getBytes` replaces what it cannot encode.

**Fix.** `writeRecord` and `Push.ofText` refuse such text.

**Test.** `CinderClientTest.refusesRecordWithUnpairedSurrogate`.

**Cost.** One more pass over each record.
