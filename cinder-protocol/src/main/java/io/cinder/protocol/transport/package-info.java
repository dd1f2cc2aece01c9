/// Moves frames of bytes between processes.
@NullMarked
package io.cinder.protocol.transport;

import org.jspecify.annotations.NullMarked;
