/// Load for real coordinators from nodes that use the real protocol and sockets, but store no rows.
@NullMarked
package io.cinder.bench.control;

import org.jspecify.annotations.NullMarked;
