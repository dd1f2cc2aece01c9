/// Creates, moves and removes replicas, and tells the nodes.
@NullMarked
package io.cinder.coordinator.replication;

import org.jspecify.annotations.NullMarked;
