package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Message;
import java.util.Map;

/// Tells a loader of old open transactions in its name, so that it aborts those that it is not running.
///
/// @param requestNumbers that of each transaction's [BeginTransaction]
@TypeId(179)
public record ReportOpenTransactions(NodeIncarnation loader, Map<TransactionId, Long> requestNumbers)
        implements Message {}
