/// Node registration, liveness and cluster status.
@NullMarked
package io.cinder.protocol.membership;

import org.jspecify.annotations.NullMarked;
