/// The entry point of `bin/cinder`.
@NullMarked
package io.cinder.cli;

import org.jspecify.annotations.NullMarked;
