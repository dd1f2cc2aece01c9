/// Finds the records and values of JSON text.
@NullMarked
package io.cinder.format.json;

import org.jspecify.annotations.NullMarked;
