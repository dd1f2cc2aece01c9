/// Detects failed disks and deleted files.
@NullMarked
package io.cinder.storage.health;

import org.jspecify.annotations.NullMarked;
