/// Typed requests and responses over a transport.
@NullMarked
package io.cinder.protocol.rpc;

import org.jspecify.annotations.NullMarked;
