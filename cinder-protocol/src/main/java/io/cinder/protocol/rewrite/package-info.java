/// The rewrite of finished partitions by bucket; see [io.cinder.protocol.metadata.BucketSet].
@NullMarked
package io.cinder.protocol.rewrite;

import org.jspecify.annotations.NullMarked;
