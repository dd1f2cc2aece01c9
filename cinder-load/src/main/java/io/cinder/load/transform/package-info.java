/// The expressions and filters that pushes, file loads and routine loads apply between parsing and encoding.
@NullMarked
package io.cinder.load.transform;

import org.jspecify.annotations.NullMarked;
