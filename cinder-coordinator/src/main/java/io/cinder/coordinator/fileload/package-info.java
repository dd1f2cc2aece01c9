/// File load jobs: their replicated state, and the leader's scheduling of their tasks.
@NullMarked
package io.cinder.coordinator.fileload;

import org.jspecify.annotations.NullMarked;
