/// The messages of standby databases; `io.cinder.coordinator.standby` describes the protocol.
@NullMarked
package io.cinder.protocol.standby;

import org.jspecify.annotations.NullMarked;
