/// Copies segments between replicas. The replica that lacks something pulls it from any peer.
///
/// Versions for which a read waits go first. The receiver verifies all checksums, and reports a mismatch to the
/// source. A checksum failure in a read, a merge, a transfer or the scrub turns the versions of that rowset into a
/// gap, and its bytes stay on disk until they are replaced. After a read error, the rowset is also read again later,
/// because transient errors can affect all replicas.
@NullMarked
package io.cinder.storage.repair;

import org.jspecify.annotations.NullMarked;
