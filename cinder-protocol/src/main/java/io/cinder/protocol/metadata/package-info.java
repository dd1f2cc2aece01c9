/// Immutable views of the replicated state, and the linearizable read that returns them.
@NullMarked
package io.cinder.protocol.metadata;

import org.jspecify.annotations.NullMarked;
