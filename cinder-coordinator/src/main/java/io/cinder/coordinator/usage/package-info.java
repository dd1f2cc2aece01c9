/// The sizes of tablets that the nodes report, and the disk space that they add up to on each node.
@NullMarked
package io.cinder.coordinator.usage;

import org.jspecify.annotations.NullMarked;
