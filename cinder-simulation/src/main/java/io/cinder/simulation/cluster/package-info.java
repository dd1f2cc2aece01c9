/// The real coordinator and node services on simulated processes.
@NullMarked
package io.cinder.simulation.cluster;

import org.jspecify.annotations.NullMarked;
