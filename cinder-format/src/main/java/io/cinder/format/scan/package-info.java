/// Byte searches that examine 8 or 64 bytes at a time. They read beyond their range, so buffers must be padded.
@NullMarked
package io.cinder.format.scan;

import org.jspecify.annotations.NullMarked;
