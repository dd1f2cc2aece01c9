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
    private long blockedUntilNanos;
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
        return originNanos + simulation.getNanoTime() + getBlockedNanos();
    }

    @Override
    public String toString() {
        return processName;
    }

    Cancellable scheduleNanos(long delayNanos, Runnable task) {
        return simulation.scheduleEvent(this, getBlockedNanos() + delayNanos, task);
    }

    /// Makes the current task take `durationNanos` longer. Its clock advances, and all other events wait.
    void blockFor(long durationNanos) {
        blockedUntilNanos = simulation.getNanoTime() + getBlockedNanos() + durationNanos;
        runWhenUnblocked(this::requeueEvents);
    }

    /// Runs `action` at the time that the current task has reached, unless the process ends first.
    void runWhenUnblocked(Runnable action) {
        simulation.scheduleEvent(null, getBlockedNanos(), () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    /// Returns the time until the event loop is free.
    long getBlockedNanos() {
        return Math.max(0, blockedUntilNanos - simulation.getNanoTime());
    }

    /// Returns whether `event` may run now. A paused or blocked process keeps it for later.
    boolean admitEvent(Simulation.Event event) {
        boolean deferred = paused || getBlockedNanos() > 0;
        if (deferred) {
            deferredEvents.add(event);
        }
        return !deferred && !stopped;
    }

    void pause() {
        paused = !stopped;
    }

    void resume() {
        paused = false;
        requeueEvents();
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

    private void requeueEvents() {
        simulation.requeueEvents(deferredEvents);
        deferredEvents.clear();
    }
}
