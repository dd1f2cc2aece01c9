package io.cinder.testkit;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/// The event loop of one run of a process.
final class SimulatedScheduler implements Scheduler {
    private final Simulation simulation;
    private final String processName;
    private final long originNanos;
    private final List<Simulation.Event> deferredEvents = new ArrayList<>();
    private boolean paused;
    private boolean stopped;

    SimulatedScheduler(Simulation simulation, String processName, long originNanos) {
        this.simulation = simulation;
        this.processName = processName;
        this.originNanos = originNanos;
    }

    @Override
    public void execute(Runnable task) {
        scheduleNanos(0, task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return scheduleNanos(delay.toNanos(), task);
    }

    @Override
    public long getNanoTime() {
        return originNanos + simulation.getNanoTime();
    }

    @Override
    public String toString() {
        return processName;
    }

    Cancellable scheduleNanos(long delayNanos, Runnable task) {
        return simulation.scheduleEvent(this, delayNanos, task);
    }

    /// Returns whether `event` may run now. A paused process keeps it until it resumes.
    boolean admitEvent(Simulation.Event event) {
        if (paused) {
            deferredEvents.add(event);
        }
        return !paused && !stopped;
    }

    void pause() {
        paused = !stopped;
    }

    void resume() {
        paused = false;
        simulation.requeueEvents(deferredEvents);
        deferredEvents.clear();
    }

    void stop() {
        stopped = true;
        paused = false;
        deferredEvents.clear();
    }

    boolean isPaused() {
        return paused;
    }

    boolean isStopped() {
        return stopped;
    }
}
