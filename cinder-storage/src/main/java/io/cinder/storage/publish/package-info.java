/// A node's side of the coordinator protocols: the publish stream, heartbeats and the release of pending data.
@NullMarked
package io.cinder.storage.publish;

import org.jspecify.annotations.NullMarked;
