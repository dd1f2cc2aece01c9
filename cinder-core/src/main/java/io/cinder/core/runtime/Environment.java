package io.cinder.core.runtime;

import java.time.InstantSource;
import java.util.random.RandomGenerator;

/// Everything nondeterministic that protocol code may use, apart from the network.
///
/// @param wallClock for timestamps that users see and for expiry; it may jump, and no promise depends on it
/// @param random for the event loop only; not for secrets
public record Environment(
        Scheduler scheduler, Workers workers, Disk disk, InstantSource wallClock, RandomGenerator random) {}
