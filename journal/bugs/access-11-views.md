# ACCESS-11: a view revealed the operands of a quotient, and ran with a later user's grants

**Found by** an independent test of the operator's tools, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `INSERT ... SELECT` stored a restricted view's `pay / total` with 100 digits, from which both columns follow | `StoredColumns` made a column exact through the view's barrier | A value with more digits than the view shows is refused |
| A dropped user's view of `audit_log` showed all rows once an administrator got that name | The definer was only a name | The view also stores the user's `creationIndex` |

**Tests.** `RestrictedViewTest.storesQuotientOnlyIfTheViewShowsAllItsDigits` and `givesViewOfDroppedUserNoGrantsOfSuccessor`.

**Cost.** After a user is dropped and created again, its views must be replaced. Users that were created before feature level 3
have no `creationIndex`, and cannot be told apart.
A reader without `SELECT` on its tables must `ROUND` a longer quotient to store it.

**Failed attempt.** Giving such a column its type in queries silently stored 0 for 0.00004.
