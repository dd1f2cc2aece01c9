/// Reverts, deletes, and the version history from which earlier snapshots are read.
@NullMarked
package io.cinder.coordinator.correction;

import org.jspecify.annotations.NullMarked;
