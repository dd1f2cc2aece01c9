package io.cinder.core.runtime;

import io.cinder.core.memory.MemoryBudget;
import java.time.InstantSource;
import java.util.random.RandomGenerator;

/// The resources of a process, and everything nondeterministic that protocol code may use, apart from the network.
///
/// @param wallClock for timestamps that users see and for expiry; it may jump, and no promise depends on it
/// @param random for the event loop only; not for secrets
/// @param memory to which every allocation that grows with a request is charged first
public record Environment(
        Scheduler scheduler,
        Workers workers,
        Disk disk,
        InstantSource wallClock,
        RandomGenerator random,
        MemoryBudget memory) {
    /// Returns the environment of a further disk of the process, which has its own threads.
    public Environment withDisk(Disk otherDisk, Workers diskWorkers) {
        return new Environment(scheduler, diskWorkers, otherDisk, wallClock, random, memory);
    }
}
