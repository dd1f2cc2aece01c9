package io.cinder.coordinator.publish;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.publish.VersionBinding;
import java.util.List;

/// The versions that one commit assigned.
///
/// @param sequenceNumber consecutive over all commits that touched a tablet
record BindingRecord(
        long sequenceNumber, long commitIndex, TransactionId transactionId, List<VersionBinding> bindings) {}
