/// Runs a whole cluster on one thread under seeded faults, and checks its promises.
///
/// A seed chooses 3 or 5 coordinators, 3 to 5 nodes, small file sizes and timeouts, and a subset of the faults. An
/// exception that escapes a task fails the run. So does a process that exits by itself, except a node after a recovery
/// or the loss of both identity files.
@NullMarked
package io.cinder.simulation;

import org.jspecify.annotations.NullMarked;
