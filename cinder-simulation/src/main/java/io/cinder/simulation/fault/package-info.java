/// The seeded fault schedule.
@NullMarked
package io.cinder.simulation.fault;

import org.jspecify.annotations.NullMarked;
