/// Converts the fields that a CSV or JSON tokenizer has located into column vectors, one column at a time.
@NullMarked
package io.cinder.format.convert;

import org.jspecify.annotations.NullMarked;
