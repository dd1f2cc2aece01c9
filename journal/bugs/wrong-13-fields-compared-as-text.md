# WRONG-13: load expressions compared numeric fields as text

**Found by** an independent test of input formats, run by a model.

**Symptom.** `discount = LEAST(discount, 100)` stored 100 for 25. `where: sold > returned` kept (9, 10) and dropped (10, 9), also
for JSON numbers and Parquet integers.

**Cause.** A field without a column was text unless every use was arithmetic. `LEAST` of text and a number was text, and the
readers discarded the type that JSON or Parquet states.

**Fix.** For stored values, `NumericOperands` gives `LEAST` and `GREATEST` numbers if one operand is a number; this covers `INSERT`.
`UntypedFields` keeps a stated type beside the text. Two fields are ordered as numbers or dates if both are, in every format.

**Rejected.** Comparing CSV text by value for equality too: the codes `007` and `7` would become equal.

**Follow-up.** An independent test of connectors, run by a model, found three faults in this change. `IFNULL(day, '0') >= '2027-01-01'`
rejected every date, because the default made the comparison numeric; now the other operand must allow that. A JSON number in a
list of 100 codes took 60 times as long, because each row tried each code as a number and a date; the planner now decides that
once. An exact result beyond the range of DOUBLE was stored as infinity, also by 0.2.0, and is rejected.

**Test.** `RowMappingTest.comparesNumericFieldsAsNumbersInEachFormat` and `filtersByTheValueOfAField`.

**Cost.** A comparison of two fields parses both in each row. A load that wants the order of digit strings needs `CAST(x AS CHAR)`.
A `SELECT` still takes `LEAST` of text and a number as text.
