/// Decides which rows move to an object store, and which remote files are deleted; see
/// [io.cinder.protocol.metadata.RemoteRange].
@NullMarked
package io.cinder.coordinator.tiering;

import org.jspecify.annotations.NullMarked;
