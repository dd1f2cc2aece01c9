package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `CREATE ROUTINE LOAD`. The job continues from the stored offsets of its table and topic, if there are any.
@TypeId(600)
public record CreateRoutineLoad(
        UUID requestId, TableId tableId, String name, String userName, RoutineLoadSpec spec, OffsetRequest start)
        implements DdlCommand {}
