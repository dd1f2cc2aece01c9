/// The nodes' part of standbys: the driver of a round, the copy of a tablet, and a source's reader of rows.
/// `io.cinder.coordinator.standby` describes the protocol.
@NullMarked
package io.cinder.load.standby;

import org.jspecify.annotations.NullMarked;
