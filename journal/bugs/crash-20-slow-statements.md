# CRASH-20: slow statements ignored their timeout and blocked their node

**Found by** independent tests of library assumptions and of stress, run by a model.

**Symptom.** A few queries or pushes with a slow `REGEXP` kept all workers for minutes after their timeouts. One window
query per processor, or a path with 20 wildcards, made a node answer nothing.

**Cause.** Nothing checked a timeout within a batch, and one value can take minutes. Path patterns backtracked. Long
queries called `Thread.yield`, but a carrier keeps taking virtual threads from the queue to which they return, and never
looks at the queues of new requests.

**Fix.** `WorkMeter` counts the steps of `REGEXP`, `LIKE`, substring searches and every row function, and checks every few
milliseconds whether the query, push, file load or Kafka task has ended. Planning leaves slow constants to execution. A
scan task that overruns its time slice gives its place in the pool to the next task. `CarrierPermits` lets long queries
use all carriers but one. `GlobMatcher` does not backtrack.

Planning searched lists for each key, so 12,000 `GROUP BY` keys overran a timeout of 1 s by 20 s. It now uses hash tables, adds
all keys of windows in one projection, counts the keys of each `ROLLUP` level as nodes, and checks the timeout at each call. In 22
shapes with 12,000 elements, the longest time between two checks was about half a second.

**Rejected.** A carrier per query: they would take the processors from the event loop. A limit on the steps per value: it
would change which rows a stored `DELETE` removes.

**Test.** `RegexpTest.stopsWithinOneValueAtTimeout`, `SlowQueryIsolationTest`, `PathPatternTest`, `PlanningLimitsTest`, and
`RowMappingTest.endsSlowExpressionWithoutRejectingRowsWhenLoadIsCancelled`.

**Cost.** The steps above `Gather` of long queries have one processor less. A scan pool can grow by 16 threads per processor.

## Loads and purges

**Cause.** Loads with a slow expression took all workspaces and threads of their node until their timeouts. A purge or a backup
evaluated stored conditions without any check.

**Fix.** Tasks with expressions leave one workspace to those without, and tasks with the same expressions leave another. One that
runs for 500 ms gives its place in the thread pool to the next. A purge ends a slow condition 30 s after its last poll, and a backup
when it is cancelled.

**Rejected.** Preempting a slow task: it has consumed its input, and waits with its workspace, whose memory is the limit.

**Test.** `TaskQueueTest` and `PurgeInTransitTest.endsSlowConditionOnlyAfterItsPassIsNoLongerPolled`.

**Cost.** Pushes with the same expressions, and each Kafka job, run up to two tasks fewer at once.

## Several slow expressions

**Cause.** Loads with two different slow expressions, or with one on a node of two workspaces, held every workspace that a Kafka
load or a push with an expression may use.

**Fix.** Preemption, which was rejected above, is possible after all: a push keeps a copy of its chunk's records, and a Kafka task
still has its batch. Expressions are slow while an unfinished task with them has run for those 500 ms. Their tasks keep half of the
workspaces, so that they progress under any traffic. When another task waits, `TaskQueue` restarts one of those beyond that half.

**Rejected.** A fixed share for slow tasks: a chunk that overran once, as in a pause of the process, would wait for their timeouts
on an idle node.

**Test.** `TaskQueueTest.runsOtherTasksWhenSlowOnesHaveAllWorkspacesForExpressions` and
`LoadPipelineTest.loadsEachRowOnceWhenTasksArePreempted`. Beside 16 pushes with different slow expressions, in one run on a busy
machine, a Kafka record took 3 s instead of 40 s, and the pushes 55 s instead of 58 s.

**Cost.** A preempted task repeats its work on one chunk. Each new slow expression holds a workspace for 500 ms before it is known
to be slow.

## File loads, Parquet pushes and large pushes

**Cause.** The leader never took a slot back, so a slow file load held all of them. Slow pushes held their grants of admission: eight
slow Parquet pushes made the node refuse every other Parquet push after 15 s, and eight large ones every large push to their table.

**Fix.** The leader cancels the newest task of the job with the most tasks, for a job that has waited 2 s. Expressions are part of the
key of a flow, and a flow with an overrun task counts against no share of admission and gets no further grant. A Parquet task keeps its
batch when it is preempted, so `TaskQueue` has no exception for it any more.

**Rejected.** Replacing the quotas of `TaskQueue` by time slices that end between batches: one value can take minutes, so a task would
still need to be preempted within its batch, and would still hold its grant while it waits.

**Test.** `FileLoadFaultTest.takesSlotsFromJobWithSlowTasks`, `LoadAdmissionTest.servesOtherSpooledLoadsWhileSlowFlowsHoldTheirGrants`,
and the Parquet case of `loadsEachRowOnceWhenTasksArePreempted`. On one real node beside those eight pushes, with one or six different
expressions, the other pushes took 0.4 to 1.0 s.

**Remains.** Slow loads wait for each other. Once they hold as much as the capacity of admission, new pushes with any expression wait too.
A file load keeps its last task, so as many slow jobs as the cluster has slots delay the others.
