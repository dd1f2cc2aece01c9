# CRASH-28: a load with rows of two expired days was aborted at every retry

**Found by** an independent test of connectors, run by a model.

**Symptom.** Once one attempt had failed, each retry got `TRANSACTION_ABORTED` for one of the two days in turn.

**Cause.** The wait of CRASH-21 covered the loads that ran when a drop became due. A retry reused the partition that the
failed attempt had created, and lost it. It had meanwhile created the other one, which the next retry lost.

**Fix.** For an hour, `ExpiryWaits` keeps a partition without commits while any load of its table runs.

**Test.** `PartitionTtlTest.keepsEmptyPartitionOfFailedAttemptForItsRetry`.

**Cost.** An empty partition of a busy table expires up to an hour later.
