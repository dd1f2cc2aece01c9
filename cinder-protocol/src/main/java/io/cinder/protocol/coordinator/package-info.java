/// The kinds of request that the coordinator group accepts, and the clients that send them.
@NullMarked
package io.cinder.protocol.coordinator;

import org.jspecify.annotations.NullMarked;
