package io.cinder.protocol.audit;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import java.util.UUID;

/// Adds the outcome to the entry of the [BeginAudit] with `requestId`, unless that entry has one.
@TypeId(771)
public record FinishAudit(UUID requestId, AuditEntry.Outcome outcome) implements Command<Empty> {}
