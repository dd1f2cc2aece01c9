# LOSS-21: an absent locale corrupted command arguments

**Found by.** An independent test of deployment environments, run by a model.

**Symptom.** With `LC_TIME` naming a locale that is not installed, `DELETE ... WHERE city <> 'Zürich'` also deleted Zürich.

**Cause.** `locale charmap` still printed UTF-8, but `setlocale` failed in the JVM, which then decoded arguments as ASCII.

**Fix.** The launcher selects `C.UTF-8` whenever `locale` reports a problem. Every command refuses an argument with U+FFFD, and the
prompt such a statement, which covers the other ways to have a wrong character set.

**Test.** `LocaleTest`.

**Cost.** A statement that really contains U+FFFD must come from standard input.
