# WRONG-41: two attempts of a labelled DELETE both reported its rows

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** A retry that overlapped its original reported 100,000 rows instead of `Label Already Exists`. The data was right.

**Cause.** The node checks the label before its count. The coordinators ignored a later repeat without saying so.

**Fix.** From feature level 3 they record the repeat, and `FindUncountedDelete`, which follows each `DELETE`, reports it.

**Test.** `CorrectionTest.tellsOverlappingRetryOfDeleteThatItHadNoEffect`.

**Cost.** One appended component in a record and in a response.
