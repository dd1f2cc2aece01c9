/// Turns the bytes of a load into column batches.
@NullMarked
package io.cinder.format;

import org.jspecify.annotations.NullMarked;
