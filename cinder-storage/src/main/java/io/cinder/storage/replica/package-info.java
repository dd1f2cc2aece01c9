/// The replicas and pending parts of a node, and snapshot reads of them.
@NullMarked
package io.cinder.storage.replica;

import org.jspecify.annotations.NullMarked;
