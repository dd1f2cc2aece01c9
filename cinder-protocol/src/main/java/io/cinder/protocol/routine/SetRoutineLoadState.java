package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `PAUSE`, `RESUME` or `STOP ROUTINE LOAD`. No batch that began earlier can commit after a change of state.
@TypeId(602)
public record SetRoutineLoadState(UUID requestId, long jobId, RoutineLoadJob.State state, String userName)
        implements DdlCommand {}
