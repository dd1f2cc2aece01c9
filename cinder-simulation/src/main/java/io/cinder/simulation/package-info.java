/// Runs a whole cluster on one thread under seeded faults, and checks its promises.
@NullMarked
package io.cinder.simulation;

import org.jspecify.annotations.NullMarked;
