/// The disks of a node, and the placement of segments on them.
@NullMarked
package io.cinder.storage.store;

import org.jspecify.annotations.NullMarked;
