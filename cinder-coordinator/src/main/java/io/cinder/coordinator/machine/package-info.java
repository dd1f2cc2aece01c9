/// The generic parts of the state machine: log entries, command dispatch and stored records.
@NullMarked
package io.cinder.coordinator.machine;

import org.jspecify.annotations.NullMarked;
