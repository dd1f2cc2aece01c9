/// The Java client: pushes with retries that keep the label, SQL, and batching.
@NullMarked
package io.cinder.client;

import org.jspecify.annotations.NullMarked;
