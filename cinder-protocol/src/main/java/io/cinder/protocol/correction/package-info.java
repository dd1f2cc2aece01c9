/// Reverts, deletes and earlier snapshots.
@NullMarked
package io.cinder.protocol.correction;

import org.jspecify.annotations.NullMarked;
