/// Background maintenance of stored segments: merging, reclamation of files, and the checksum scrub.
@NullMarked
package io.cinder.storage.compaction;

import org.jspecify.annotations.NullMarked;
