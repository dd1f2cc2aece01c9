package io.cinder.coordinator.publish;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.publish.VersionBinding;
import java.util.List;

/// The versions that one commit assigned.
///
/// A starting node uses these records to tell committed pending data from aborted pending data. If a tablet has lost a
/// version on every replica, its later records stay on disk until its partition is dropped.
///
/// @param sequenceNumber consecutive over all commits that touched a tablet
record BindingRecord(
        long sequenceNumber, long commitIndex, TransactionId transactionId, List<VersionBinding> bindings) {}
