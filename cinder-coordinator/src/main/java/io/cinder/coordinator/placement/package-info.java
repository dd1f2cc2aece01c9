/// Which nodes hold a tablet, and how those nodes are chosen.
@NullMarked
package io.cinder.coordinator.placement;

import org.jspecify.annotations.NullMarked;
