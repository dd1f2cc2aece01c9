/// Runs plan fragments on this node's replicas.
@NullMarked
package io.cinder.query.scan;

import org.jspecify.annotations.NullMarked;
