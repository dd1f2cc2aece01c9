package io.cinder.protocol.audit;

import org.jspecify.annotations.Nullable;

/// One statement in the audit log.
///
/// @param id consecutive, from 1
/// @param logIndex a snapshot that precedes the statement's change
/// @param outcome null while the statement runs, or if its node failed
public record AuditEntry(
        long id,
        long logIndex,
        long epochMillis,
        BeginAudit request,
        @Nullable Outcome outcome) {
    /// @param code `OK` or the name of an error code. The message is omitted, because it may quote values.
    public record Outcome(String code, long affectedRowCount) {}
}
