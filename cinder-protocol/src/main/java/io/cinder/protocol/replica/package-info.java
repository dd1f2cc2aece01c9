/// Requests that store segments on replicas or copy them between replicas.
@NullMarked
package io.cinder.protocol.replica;

import org.jspecify.annotations.NullMarked;
