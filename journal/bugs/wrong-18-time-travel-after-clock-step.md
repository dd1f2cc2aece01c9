# WRONG-18: one wrong clock made FOR TIME AS OF omit later loads

**Found by** independent tests of the coordinators and of corrections, run by models.

**Symptom.** After one commit under a leader whose clock was a day ahead, every time of the next day returned the rows from
before that commit.

**Cause.** Each change was stamped with the highest wall time so far, so that a read could bisect the stamps. A stamp from a
clock that was behind was likewise taken as true.

**Fix.** `StampTimes` checks each stamp against log time, the oldest stamp, and the current clocks of the leader and the node.
A wrong stamp gives a range of times. The bisection's result counts only if the changes on both sides of it prove it;
otherwise the query is refused, and names the versions to choose from. From level 3, stamps are not raised to the highest one.
Before that, the times after a forward step are refused or derived from log time.

**Rejected.** Stamping entries with the median of the nodes' clocks: a new leader commits before its first heartbeat, and
existing histories would stay wrong.

**Second find.** An independent test of that fix, run by a model, added an outage that was longer than the clock's error. Both
sides of a backward step were then trusted, and the bisection returned a wrong snapshot. The history now records each such
step, and a time that the clock showed twice is refused.

**Times before the step.** A clock that was ahead by less than a later outage was trusted too, so a time during its error omitted
loads. A step is now recorded whenever wall time advances less than log time, also across an idle period. A time is refused if its
snapshot depends on which side of such a step was right.

**A correction during an outage.** It leaves no step, and the stamps equal those of correct clocks with a part of the outage earlier.
A clock that was behind by less than an earlier outage was trusted too. Only the nodes' clocks at that time show the error. From level
3, a leader that most of them contradict logs their offsets (`NodeClockRecorder`), and its stamps then count as wrong.

**Remaining.** The leader and at least half of the nodes share the error, or the leadership ends within about a second of its start,
before it has logged the nodes' clocks. If all clocks share it, no fix is possible: with correct clocks, and a part of the outage
moved before those loads, every process reads the same clocks, messages and files. `COMMIT_TIME` in listings and reverts is still the
leader's wall time.

**Test.** `TimeTravelClockTest`. `known_time_travel.py corrected_during_outage` shows what remains.

**Cost.** The request has the node's time. A time near a wrongly stamped change can be refused: within about 10 s, plus the outages
in the history. That includes the changes of a correct leader while most nodes were wrong by over 2 s.
