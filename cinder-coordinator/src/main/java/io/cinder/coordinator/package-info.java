/// The coordinator service: the replicated state and the request handlers and leader tasks around it.
@NullMarked
package io.cinder.coordinator;

import org.jspecify.annotations.NullMarked;
