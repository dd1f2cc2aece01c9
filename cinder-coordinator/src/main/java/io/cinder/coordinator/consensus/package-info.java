/// The replicated log. No other package uses the Raft library.
@NullMarked
package io.cinder.coordinator.consensus;

import org.jspecify.annotations.NullMarked;
