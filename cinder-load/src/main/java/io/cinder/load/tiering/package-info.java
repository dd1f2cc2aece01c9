/// A node's access to the object stores that hold old rows; see [io.cinder.protocol.metadata.RemoteRange].
@NullMarked
package io.cinder.load.tiering;

import org.jspecify.annotations.NullMarked;
