package io.cinder.protocol.audit;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Reads a page of the audit entries with IDs below `beforeId`.
@TypeId(772)
public record ScanAuditLog(long beforeId) implements LinearizableRead<ScanAuditLog.Response> {
    /// @param entries newest first; empty after the last page
    public record Response(List<AuditEntry> entries) {}
}
