package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import java.util.UUID;

/// `ALTER TABLE ... BUCKETS`, which affects only later partitions. It needs feature level 2.
@TypeId(766)
public record SetBucketCount(UUID requestId, TableId tableId, int bucketCount) implements DdlCommand {}
