/// The files that hold old rows in object stores, and their cache. [io.cinder.storage.remote.RemoteFileIndex] has their
/// format, and [io.cinder.protocol.metadata.RemoteRange] their invariants.
@NullMarked
package io.cinder.storage.remote;

import org.jspecify.annotations.NullMarked;
