/// Raises the cluster's feature level after a rolling upgrade.
@NullMarked
package io.cinder.coordinator.upgrade;

import org.jspecify.annotations.NullMarked;
