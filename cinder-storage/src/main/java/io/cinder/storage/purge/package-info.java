/// Erases reverted and deleted rows from the disks of a node.
@NullMarked
package io.cinder.storage.purge;

import org.jspecify.annotations.NullMarked;
