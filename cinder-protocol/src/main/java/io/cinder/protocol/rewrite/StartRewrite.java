package io.cinder.protocol.rewrite;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;

/// Makes a replica of the source begin the transaction of a rewrite.
///
/// The node reads no row before the first [PollRewrite]. So a purge either precedes that poll, and the leader does not
/// send it, or it follows the begin, and aborts the transaction.
///
/// @param target has the tablets of the bucket set
@TypeId(1450)
public record StartRewrite(long taskId, Rewrite rewrite, TableDescriptor table, PartitionDescriptor target)
        implements Request<Empty> {}
