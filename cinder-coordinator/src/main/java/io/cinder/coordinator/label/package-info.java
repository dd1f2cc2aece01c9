/// The compact label records that make a label commit at most once.
@NullMarked
package io.cinder.coordinator.label;

import org.jspecify.annotations.NullMarked;
