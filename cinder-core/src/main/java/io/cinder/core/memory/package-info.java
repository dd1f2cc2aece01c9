/// The memory budget of a process: a tree of pools, to which heap and direct memory are charged before allocation.
@NullMarked
package io.cinder.core.memory;

import org.jspecify.annotations.NullMarked;
