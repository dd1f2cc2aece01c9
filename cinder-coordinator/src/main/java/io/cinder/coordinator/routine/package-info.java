/// The replicated jobs and offsets of routine loads, and the leader's assignment of their partitions to nodes.
@NullMarked
package io.cinder.coordinator.routine;

import org.jspecify.annotations.NullMarked;
