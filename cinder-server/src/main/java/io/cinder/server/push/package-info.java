/// The HTTP endpoints for pushes and label states.
@NullMarked
package io.cinder.server.push;

import org.jspecify.annotations.NullMarked;
