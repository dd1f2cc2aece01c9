/// The rules that convert one input value to a column's type exactly, or reject it.
@NullMarked
package io.cinder.format.value;

import org.jspecify.annotations.NullMarked;
