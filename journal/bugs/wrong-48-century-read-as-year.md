# WRONG-48: `STR_TO_DATE` read a century as a year

**Found by** an independent test of clients, run by a model.

**Symptom.** `STR_TO_DATE('201101091230', '%Y%m%d%H%i%s')`, whose text lacks the seconds, gave 2020-11-01 09:12:30.

**Cause.** Before other numbers, `%Y` has the digits that they leave, and two digits are a valid year.

**Fix.** There, the years `19` and `20` are a mismatch, because the two meanings cannot be told apart. Stored deletes keep the
earlier function.

**Rejected.** Four digits in every case, as in MySQL, would refuse `270109`, which the manual allows.

**Tests.** `MysqlSemanticsTest` and `RowMappingTest.rejectsRowInsteadOfLosingInformation`.

**Cost.** Compact dates of 2019 and 2020 with two digits need `%y`.
