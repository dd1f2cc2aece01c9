/// The record of what clients sent and received during faults, and its checks against each promise. The checks use
/// nothing but that record.
@NullMarked
package io.cinder.bench.history;

import org.jspecify.annotations.NullMarked;
