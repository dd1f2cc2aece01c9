/// Finds the records and fields of delimited text.
@NullMarked
package io.cinder.format.csv;

import org.jspecify.annotations.NullMarked;
