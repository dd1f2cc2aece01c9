package io.cinder.coordinator.machine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import java.util.List;

/// Logs the time in an idle cluster. A new leader continues from the last entry's log time, so without this an
/// election would postpone every expiry by the whole idle period.
public final class LogTimeRecorder implements LeaderTask {
    private static final long MAX_IDLE_MILLIS = 10_000;

    /// Has no effect beyond the stamp of its entry.
    @TypeId(200)
    record RecordLogTime() implements Command<Empty> {}

    private final StateStore store;

    public LogTimeRecorder(StateStore store) {
        this.store = store;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        return logTimeMillis - store.getLogTimeMillis() >= MAX_IDLE_MILLIS ? List.of(new RecordLogTime()) : List.of();
    }
}
