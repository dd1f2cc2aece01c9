/// The per-node publish feed, and the binding records from which a node recovers what it missed.
@NullMarked
package io.cinder.coordinator.publish;

import org.jspecify.annotations.NullMarked;
