/// Registered nodes, their heartbeats and their liveness.
@NullMarked
package io.cinder.coordinator.node;

import org.jspecify.annotations.NullMarked;
