/// Error codes, and the exception that carries them to clients and between processes.
@NullMarked
package io.cinder.core.error;

import org.jspecify.annotations.NullMarked;
