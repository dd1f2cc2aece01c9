/// The threads and the disk of a real process.
@NullMarked
package io.cinder.core.runtime.system;

import org.jspecify.annotations.NullMarked;
