package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.List;
import java.util.UUID;

/// Starts a backup of the tables as they are after this command's log entry.
@TypeId(873)
public record SubmitBackup(UUID requestId, BackupJobSpec spec, List<TableId> tableIds) implements DdlCommand {}
