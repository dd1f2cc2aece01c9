# WRONG-31: a file load read staged files, or one file twice

**Found by** an independent test of clients, run by a model.

**Symptom.** `_*/**/*.csv` also loaded the files under `_temporary`. Two data descriptions with `WHERE a>1` and `WHERE a > 1`
loaded a file twice.

**Cause.** A hidden prefix that the pattern stated at one level was accepted at every level. Descriptions were compared by the
text of their expressions.

**Fix.** Each name of the pattern excludes the hidden names that it does not state itself. Expressions are compared by their
tokens. Conditions that are equivalent in other ways, such as `1 < a`, remain other options, as the manual says.

**Tests.** `FileLoadPlanTest.selectsFilesByPattern` and `loadsFileOnceIfExpressionsDifferOnlyInSpacingAndCase`.

**Cost.** A retry of such a job from an earlier release lists other files, and gets `LABEL_CONFLICT`.
