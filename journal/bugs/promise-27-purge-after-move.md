# PROMISE-27: after a move, a prepared transaction blocked the purges of other tables

- **Found by** an independent test, run by a model.
- **Symptom.** `ADMIN PURGE TABLE` waited for "the pending part" of a transaction of another table, until that transaction ended.
- **Cause.** A node keeps a pending part after its replica has moved away, and then does not know its table. The purge waited
  for such a part if its scope listed the transaction as closed, and the scope listed the open transactions of other tables.
- **Fix.** The scope lists no open transaction as closed.
- **Test.** `RecycleBinTest.purgeWaitsForNoOpenTransactionOfAnotherTable`.
- **Cost.** The scope has one more range for each open transaction.
