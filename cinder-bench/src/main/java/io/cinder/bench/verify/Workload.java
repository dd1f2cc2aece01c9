package io.cinder.bench.verify;

import io.cinder.tools.support.TaskGroup;
import java.util.SplittableRandom;

/// A kind of client. One that loads rows takes its batch IDs from the context and records each attempt as a
/// [HistoryEvent.Write]; the readers and the checker then cover it like any other.
interface Workload {
    /// Starts clients that run until the context stops them.
    void startClients(TaskGroup clients, SplittableRandom random);
}
