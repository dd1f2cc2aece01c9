/// The move of old rows to an object store; see [io.cinder.protocol.metadata.RemoteRange] for its invariants.
@NullMarked
package io.cinder.protocol.tiering;

import org.jspecify.annotations.NullMarked;
