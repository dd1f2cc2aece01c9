package io.cinder.coordinator.consensus;

import io.cinder.core.runtime.Scheduler;
import io.microraft.RaftConfig;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/// MicroRaft's timeouts and clock. Its heartbeat settings are whole seconds, so its time runs ten times faster.
///
/// The clock also omits most of any stall of this process. A member that got no CPU time has learned nothing about
/// its peers, and must read their queued messages before it starts an election or gives up its leadership.
final class RaftTiming extends Clock {
    static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(100);
    /// Six missed heartbeats. With the next heartbeat check and one election, a failover takes under a second.
    static final Duration HEARTBEAT_TIMEOUT = Duration.ofMillis(600);

    /// Allows for the syncs of a candidate and a voter on a busy disk. A random delay of up to 250 ms is added.
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);
    private static final int ELECTION_JITTER_FACTOR = 25;
    private static final int SPEED_FACTOR = 10;
    private static final long MAX_STEP_NANOS = 2 * HEARTBEAT_PERIOD.toNanos();

    private final Scheduler scheduler;
    private long lastReadNanos;
    // MicroRaft starts with a heartbeat at time 0, which must already have expired.
    private long elapsedNanos = HEARTBEAT_TIMEOUT.toNanos();

    RaftTiming(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.lastReadNanos = scheduler.getNanoTime();
    }

    static RaftConfig.RaftConfigBuilder createConfigBuilder() {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(
                        HEARTBEAT_PERIOD.multipliedBy(SPEED_FACTOR).toSeconds())
                .setLeaderHeartbeatTimeoutSecs(
                        HEARTBEAT_TIMEOUT.multipliedBy(SPEED_FACTOR).toSeconds())
                .setLeaderElectionTimeoutMillis(
                        ELECTION_TIMEOUT.multipliedBy(SPEED_FACTOR).toMillis());
    }

    /// Widens MicroRaft's fixed election jitter, which would be 10 ms of real time.
    static Random createJitterSource(RandomGenerator random) {
        return new Random(0) {
            @Override
            public int nextInt(int bound) {
                return random.nextInt(bound * ELECTION_JITTER_FACTOR);
            }
        };
    }

    static Duration toRealDuration(long delay, TimeUnit unit) {
        return Duration.ofNanos(unit.toNanos(delay) / SPEED_FACTOR);
    }

    /// Must be called at least once per heartbeat period; a longer interval counts as a stall.
    void advanceTime() {
        long nowNanos = scheduler.getNanoTime();
        elapsedNanos += Math.min(nowNanos - lastReadNanos, MAX_STEP_NANOS);
        lastReadNanos = nowNanos;
    }

    /// Makes every heartbeat received so far expire. MicroRaft refuses all candidates until the last one has.
    void expireHeartbeats() {
        elapsedNanos += HEARTBEAT_TIMEOUT.toNanos();
    }

    /// Returns whether `timestampMillis`, from this clock, is within the heartbeat timeout.
    boolean isRecent(long timestampMillis) {
        return getAgeNanos(timestampMillis) < HEARTBEAT_TIMEOUT.toNanos();
    }

    /// Returns the real time since `timestampMillis`, from this clock, without the stalls of this process.
    long getAgeNanos(long timestampMillis) {
        return TimeUnit.MILLISECONDS.toNanos(millis() - timestampMillis) / SPEED_FACTOR;
    }

    @Override
    public long millis() {
        advanceTime();
        return TimeUnit.NANOSECONDS.toMillis(elapsedNanos) * SPEED_FACTOR;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        throw new UnsupportedOperationException("A monotonic clock has no time zone");
    }
}
