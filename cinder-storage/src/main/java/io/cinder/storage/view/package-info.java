/// The recent rows of materialized views, which their replicas keep in memory.
///
/// A loader sends each replica the *delta* of its tablet before the commit, and waits for nothing. The replica asks the
/// coordinators which transactions have committed, and adds their deltas to the hash tables of a *generation*. About
/// once a minute, a *flush* loads one generation into the tablets, as an ordinary transaction. A scan reads the tablet
/// and the later generations.
///
/// Only two replicas of a tablet buffer its deltas. One that misses a delta gets it from the other, or from the base
/// rows. If it misses many, as after a restart, it has a *hole*: it refuses the scans that need the generation, and
/// asks for its flush. If both have a hole, the flush of their tablet computes its rows from the base table.
@NullMarked
package io.cinder.storage.view;

import org.jspecify.annotations.NullMarked;
