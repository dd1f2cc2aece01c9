/// The segment codec: sorts, encodes, reads and merges immutable column segments. It has no threads and no files.
@NullMarked
package io.cinder.storage.segment;

import org.jspecify.annotations.NullMarked;
