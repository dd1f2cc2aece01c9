/// The memory budget of all queries on a node.
@NullMarked
package io.cinder.query.memory;

import org.jspecify.annotations.NullMarked;
