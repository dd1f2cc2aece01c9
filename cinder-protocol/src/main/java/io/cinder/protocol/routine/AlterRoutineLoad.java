package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// `ALTER ROUTINE LOAD`: changes a job that is still paused in `epoch`.
///
/// @param userName becomes the owner
/// @param start null to keep the offsets
@TypeId(601)
public record AlterRoutineLoad(
        UUID requestId,
        JobEpoch epoch,
        String userName,
        RoutineLoadSpec spec,
        @Nullable OffsetRequest start) implements DdlCommand {}
