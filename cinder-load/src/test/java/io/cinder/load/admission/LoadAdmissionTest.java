package io.cinder.load.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.Scheduler;
import io.cinder.load.admission.FlowKey.SizeClass;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Runs loads of whole chunks against one server that stores a chunk at a time, in order.
class LoadAdmissionTest {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final Duration CHUNK_TIME = Duration.ofMillis(10);
    private static final FlowKey BURST = new FlowKey("gateway", "retail", "sales", SizeClass.LARGE);

    private final Simulation simulation = new Simulation(1);
    private final Scheduler scheduler =
            simulation.addProcess("node").getEnvironment().scheduler();
    private final LoadAdmission admission = createAdmission();
    private long serverIdleNanos = scheduler.getNanoTime();

    private final class Load {
        final LoadAdmission.Ticket ticket;
        final int chunkCount;
        int grantedCount;
        int storedCount;
        boolean isRefused;

        Load(LoadAdmission loader, FlowKey key, int chunkCount) {
            this.chunkCount = chunkCount;
            ticket = loader.openTicket(key, _ -> isRefused = true);
            ticket.requestBytes(CHUNK_BYTES, this::writeChunk);
        }

        boolean isLoaded() {
            return storedCount == chunkCount;
        }

        private void writeChunk() {
            startWrite(ticket);
            long delayNanos = getServerQueueTime().plus(CHUNK_TIME).toNanos();
            serverIdleNanos = scheduler.getNanoTime() + delayNanos;
            scheduler.schedule(Duration.ofNanos(delayNanos), () -> {
                ticket.recordWrite(CHUNK_BYTES, delayNanos);
                ticket.addBytes(-CHUNK_BYTES);
                if (++storedCount == chunkCount) {
                    ticket.close();
                }
            });
            if (++grantedCount < chunkCount) {
                ticket.requestBytes(CHUNK_BYTES, this::writeChunk);
            }
        }
    }

    @Test
    void finishesLoadsAtCapacityAndStartsFewAtOnce() {
        List<Load> loads = startLoads(BURST, 500, 10);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(countLoaded(loads)).isGreaterThanOrEqualTo(99);
        assertThat(loads)
                .filteredOn(load -> load.grantedCount > 0 && !load.isLoaded())
                .hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void servesOtherSpooledLoadsWhileSlowFlowsHoldTheirGrants() {
        FlowKey spooled = BURST.toSpooled();
        var slowGrantCount = new AtomicInteger();
        for (int index = 0; index < 1_000; index++) {
            LoadAdmission.Ticket ticket = admission.openTicket(spooled.withExpressions("slow" + index % 3), _ -> {});
            ticket.requestBytes(CHUNK_BYTES, () -> {
                slowGrantCount.incrementAndGet();
                scheduler.schedule(Duration.ofMillis(500), () -> ticket.addSlowTasks(1));
            });
        }
        simulation.runFor(Duration.ofSeconds(5));
        List<Load> loads = startLoads(spooled, 2, 10);
        loads = Stream.concat(loads.stream(), startLoads(spooled.withExpressions("fast"), 2, 10).stream())
                .toList();

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(loads).allMatch(Load::isLoaded);
        assertThat(slowGrantCount).hasValueBetween(3, 12);
    }

    @Test
    void admitsFromBothEndsOfShortQueueAndNewestOfLongOne() {
        List<Load> loads = startLoads(BURST, 500, 10);

        simulation.runFor(Duration.ofSeconds(5));

        assertThat(loads.subList(0, 15)).allMatch(Load::isLoaded);
        assertThat(loads.subList(20, 460)).noneMatch(Load::isLoaded);
        assertThat(loads.subList(470, 500)).allMatch(Load::isLoaded);
    }

    @Test
    void givesSecondUserItsShareAgainstBurstIntoManyTables() {
        for (int index = 0; index < 40; index++) {
            startLoads(new FlowKey("gateway", "retail", "table" + index, SizeClass.LARGE), 20, 10);
        }
        List<Load> loads = startLoads(new FlowKey("analyst", "retail", "table0", SizeClass.LARGE), 100, 10);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(countLoaded(loads)).isBetween(30L, 50L);
    }

    @Test
    void sharesCapacityBetweenSmallAndLargeLoads() {
        List<Load> small = startLoads(new FlowKey("gateway", "retail", "sales", SizeClass.SMALL), 900, 1);
        List<Load> large = startLoads(BURST, 20, 50);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(countLoaded(small)).isGreaterThan(400);
        assertThat(countLoaded(large)).isGreaterThanOrEqualTo(8);
    }

    @Test
    void loadsIntoOtherTableWhileWritesOfOneNeverEnd() {
        for (int index = 0; index < 500; index++) {
            LoadAdmission.Ticket ticket = admission.openTicket(BURST, _ -> {});
            ticket.requestBytes(CHUNK_BYTES, () -> startWrite(ticket));
        }
        List<Load> loads = startLoads(new FlowKey("gateway", "retail", "returns", SizeClass.LARGE), 9, 10);

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(loads).allMatch(Load::isLoaded);
    }

    @Test
    void grantsBacklogsOnlyWhatTheirWorkersTakeAndOtherLoadsAtOnce() {
        var grantCount = new AtomicInteger();
        for (int index = 0; index < 100; index++) {
            admission
                    .openTicket(new FlowKey("gateway", "retail", "table" + index % 5, SizeClass.LARGE), _ -> {})
                    .requestBytes(CHUNK_BYTES, grantCount::incrementAndGet);
        }
        simulation.runFor(Duration.ofSeconds(1));
        var live = new Load(admission, new FlowKey("gateway", "retail", "table0", SizeClass.SMALL), 1);

        simulation.runFor(CHUNK_TIME.multipliedBy(2));

        assertThat(grantCount).hasValue(2);
        assertThat(live.isLoaded()).isTrue();
    }

    @Test
    void treatsOnlyStandingQueueAsBacklog() {
        List<Load> loads = startLoads(BURST, 3, 100);
        simulation.runFor(CHUNK_TIME);
        assertThat(loads).noneMatch(load -> load.ticket.isBacklog());

        startLoads(BURST, 10, 100);
        simulation.runFor(CHUNK_TIME);
        assertThat(loads).allMatch(load -> load.ticket.isBacklog());
    }

    @Test
    void reportsWaitOfOldestLoadUntilQueueHasDrained() {
        List<Load> loads = startLoads(BURST, 100, 1);
        simulation.runFor(CHUNK_TIME.multipliedBy(10));
        assertThat(admission.getDelay()).isEqualTo(CHUNK_TIME.multipliedBy(10));

        simulation.runUntil(() -> countLoaded(loads) == loads.size(), Duration.ofMinutes(1));
        assertThat(admission.getDelay()).isZero();
    }

    @Test
    void refusesOnlyLoadsOfLongestQueueAtLimit() {
        List<Load> others = startLoads(new FlowKey("analyst", "retail", "sales", SizeClass.LARGE), 100, 10);
        List<Load> burst = startLoads(BURST, 2_000, 10);

        simulation.runFor(Duration.ofMillis(5));

        assertThat(admission.getWaitingCount()).isEqualTo(1_000);
        assertThat(others).noneMatch(load -> load.isRefused);
        assertThat(burst).anyMatch(load -> load.isRefused).noneMatch(load -> load.isRefused && load.grantedCount > 0);
    }

    @Test
    void refusesStaleLoadsWhileOverflowedQueueDrains() {
        List<Load> burst = startLoads(BURST, 1_100, 1);
        simulation.runFor(Duration.ofMillis(2_900));
        assertThat(admission.getWaitingCount()).isBetween(500L, 999L);

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(admission.getWaitingCount()).isZero();
        assertThat(burst).allMatch(load -> load.isLoaded() != load.isRefused);
    }

    @Test
    void keepsStaleLoadsOnceOverflowedQueueHasDrained() {
        // An open ticket keeps the flow's state.
        admission.openTicket(BURST, _ -> {});
        startLoads(BURST, 1_100, 1);
        simulation.runFor(Duration.ofSeconds(4));
        startLoads(BURST, 1, 1);
        simulation.runFor(Duration.ofSeconds(1));
        List<Load> loads = startLoads(BURST, 900, 1);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(loads).allMatch(Load::isLoaded);
    }

    /// With fixed windows, 240 loaders would queue 19 s of writes, which is beyond their timeout.
    @Test
    void shortensQueueOfServerThatManyLoadersShare() {
        for (int index = 0; index < 240; index++) {
            new Load(createAdmission(), BURST, 1_000);
        }

        for (int second = 0; second < 60; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(getServerQueueTime()).isBetween(CHUNK_TIME, Duration.ofSeconds(second < 40 ? 12 : 6));
        }
    }

    private LoadAdmission createAdmission() {
        return new LoadAdmission(scheduler, 24 * CHUNK_BYTES, () -> 2, CHUNK_BYTES, 1_000);
    }

    private Duration getServerQueueTime() {
        return Duration.ofNanos(Math.max(0, serverIdleNanos - scheduler.getNanoTime()));
    }

    private List<Load> startLoads(FlowKey key, int loadCount, int chunkCount) {
        return IntStream.range(0, loadCount)
                .mapToObj(_ -> new Load(admission, key, chunkCount))
                .toList();
    }

    private static void startWrite(LoadAdmission.Ticket ticket) {
        ticket.addGrantedBytes(-CHUNK_BYTES);
        ticket.addBytes(CHUNK_BYTES);
    }

    private static long countLoaded(List<Load> loads) {
        return loads.stream().filter(Load::isLoaded).count();
    }
}
