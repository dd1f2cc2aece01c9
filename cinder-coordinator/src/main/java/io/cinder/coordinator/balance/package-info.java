/// Growing and shrinking the cluster: decommissioning, rebalancing, and the check before a node stops.
@NullMarked
package io.cinder.coordinator.balance;

import org.jspecify.annotations.NullMarked;
