/// The simulated clients, and the model against which their answers are checked.
@NullMarked
package io.cinder.simulation.workload;

import org.jspecify.annotations.NullMarked;
