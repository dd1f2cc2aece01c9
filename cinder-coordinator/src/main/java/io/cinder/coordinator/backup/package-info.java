/// Repositories, and the jobs that write and restore their snapshots.
@NullMarked
package io.cinder.coordinator.backup;

import org.jspecify.annotations.NullMarked;
