package io.cinder.storage;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
/// Runs the periodic checks of a node in one task, so that an idle node wakes once per interval. Each check returns at
/// once unless something has changed. It belongs to the event loop.

final class MaintenanceTimer {
    private final Scheduler scheduler;
    private final Duration interval;
    private final List<Runnable> jobs = new ArrayList<>();
    private Cancellable timer = () -> {};

    MaintenanceTimer(Scheduler scheduler, Duration interval) {
        this.scheduler = scheduler;
        this.interval = interval;
    }

    /// Jobs run in the order of these calls.
    void addJob(Runnable job) {
        jobs.add(job);
    }

    void start() {
        timer = scheduler.schedule(interval, this::start);
        jobs.forEach(Runnable::run);
    }

    void stop() {
        timer.cancel();
    }
}
