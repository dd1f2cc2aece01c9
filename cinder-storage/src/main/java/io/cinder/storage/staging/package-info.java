/// The storage of file loads: staged pieces of splits, and their merge into pending parts. It bypasses the
/// segment log.
@NullMarked
package io.cinder.storage.staging;

import org.jspecify.annotations.NullMarked;
