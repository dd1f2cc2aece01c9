/// The checkpoint, which is a node's only durable metadata, and recovery from it.
@NullMarked
package io.cinder.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
