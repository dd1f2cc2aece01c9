/// The embedded key-value store of a coordinator.
@NullMarked
package io.cinder.coordinator.store;

import org.jspecify.annotations.NullMarked;
