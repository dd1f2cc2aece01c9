/// Growing and shrinking the cluster: decommissioning, rebalancing, the progress of moves, and the check before a
/// node stops.
@NullMarked
package io.cinder.coordinator.balance;

import org.jspecify.annotations.NullMarked;
