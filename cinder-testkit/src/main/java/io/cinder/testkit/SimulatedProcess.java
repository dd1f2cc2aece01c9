package io.cinder.testkit;

import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.rpc.TransportRpc;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// A process and its machine. The address, disk and wall clock outlive a restart. The [Environment], [Transport] and
/// [Rpc] belong to one run, and do nothing once it has ended.
public final class SimulatedProcess {
    private static final Instant WALL_CLOCK_ORIGIN = Instant.parse("2027-01-01T00:00:00Z");

    private final Simulation simulation;
    private final Address address;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private final List<SimulatedDisk> extraDisks = new ArrayList<>();
    private final Map<SimulatedDisk, SimulatedWorkers> extraDiskWorkers = new HashMap<>();
    private long wallClockOffsetNanos;
    private long maxWorkerDelayNanos = Duration.ofMillis(2).toNanos();
    private MemoryPolicy memoryPolicy = new MemoryPolicy(2L << 30);
    private @Nullable SimulatedHardware hardware;
    private Run run;
    private @Nullable Rpc rpc;

    SimulatedProcess(Simulation simulation, Address address, SplittableRandom random) {
        this.simulation = simulation;
        this.address = address;
        this.random = random;
        this.disk = new SimulatedDisk(random.split());
        this.run = createRun();
    }

    public String getName() {
        return address.host();
    }

    public Address getAddress() {
        return address;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /// Adds a disk to the machine. It loses power together with the first.
    public SimulatedDisk addDisk() {
        extraDisks.add(new SimulatedDisk(random.split()));
        return extraDisks.getLast();
    }

    public List<SimulatedDisk> getExtraDisks() {
        return List.copyOf(extraDisks);
    }

    /// Returns this run's environment with a disk from [#addDisk], and workers for that disk alone.
    public Environment mountDisk(SimulatedDisk extraDisk) {
        return run.environment().withDisk(extraDisk.mount(), getDiskWorkers(extraDisk));
    }

    /// Makes new tasks on a disk from [#addDisk] wait, until this is called with false or the process restarts.
    public void setDiskStalled(SimulatedDisk extraDisk, boolean stalled) {
        if (stalled) {
            stallDiskWorkers(extraDisk, EnumSet.allOf(WorkClass.class));
        } else {
            getDiskWorkers(extraDisk).resumeTasks();
        }
    }

    /// Like [#setDiskStalled], for the tasks of `workClasses` only.
    public void stallDiskWorkers(SimulatedDisk extraDisk, Set<WorkClass> workClasses) {
        getDiskWorkers(extraDisk).stallTasks(workClasses);
    }

    public Environment getEnvironment() {
        return run.environment();
    }

    /// Returns this run's endpoint. The first call makes it the listener of the transport.
    public Rpc getRpc() {
        if (rpc == null) {
            rpc = new TransportRpc(run.scheduler(), run.transport(), random.split());
        }
        return rpc;
    }

    /// Returns true for a paused process too.
    public boolean isRunning() {
        return !run.scheduler().isStopped();
    }

    public boolean isPaused() {
        return run.scheduler().isPaused();
    }

    /// Acts like SIGSTOP: frames, timers and worker tasks wait for [#resume].
    public void pause() {
        run.scheduler().pause();
    }

    public void resume() {
        run.scheduler().resume();
    }

    /// Acts like a disk that hangs: new tasks of `workClasses` wait for [#resumeWorkers], while the event loop runs.
    public void stallWorkers(Set<WorkClass> workClasses) {
        run.workers().stallTasks(workClasses);
    }

    /// Makes each sync of the disk block its thread for `delay`.
    public void setSyncDelay(Duration delay) {
        disk.setSyncListener(() -> blockCurrentThread(delay));
    }

    /// Makes the running task of this process, or else its event loop, take `duration` longer.
    public void blockCurrentThread(Duration duration) {
        if (duration.isPositive()) {
            run.workers().blockCurrentThread(duration.toNanos());
        }
    }

    public void resumeWorkers() {
        run.workers().resumeTasks();
    }

    /// Acts like SIGKILL: unsynced writes survive, and peers see their connections close.
    public void kill() {
        if (isRunning()) {
            stopRun();
            run.transport().closeConnections();
        }
    }

    /// Ends the process without notice to its peers, and drops or tears its unsynced writes.
    public void failPower() {
        stopRun();
        disk.failPower();
        extraDisks.forEach(SimulatedDisk::failPower);
    }

    /// Fails the power in the middle of a task, once `operationCount` more disk changes or syncs have succeeded.
    public void failPowerAfterDiskOperations(int operationCount) {
        setCrashPoint(operationCount, this::failPower);
    }

    /// Kills the process in the middle of a task, once `operationCount` more disk changes or syncs have succeeded.
    public void killAfterDiskOperations(int operationCount) {
        setCrashPoint(operationCount, this::kill);
    }

    /// Kills the process if it runs, and starts a new run. The caller then builds its services again.
    public void restart() {
        kill();
        run = createRun();
        rpc = null;
        extraDiskWorkers.clear();
    }

    /// Sets the heap size from which the next runs derive their memory budget.
    public void setHeapBytes(long heapBytes) {
        memoryPolicy = new MemoryPolicy(heapBytes);
    }

    /// Limits the speed and the threads of the next runs.
    public void setCostModel(CostModel model) {
        hardware = new SimulatedHardware(simulation, model);
        disk.setHardware(hardware);
        for (SimulatedDisk extraDisk : extraDisks) {
            extraDisk.setHardware(hardware);
        }
    }

    /// Charges the running worker task, if there is one, for parsing `sizeBytes`.
    public void recordParsedInput(long sizeBytes) {
        if (hardware != null) {
            hardware.recordInput(sizeBytes);
        }
    }

    /// Moves the wall clock by `offset`, which may be negative.
    public void jumpWallClock(Duration offset) {
        wallClockOffsetNanos += offset.toNanos();
    }

    /// Sets the longest time from the submission of a worker task to its completion.
    public void setMaxWorkerDelay(Duration maxDelay) {
        maxWorkerDelayNanos = maxDelay.toNanos();
    }

    @Override
    public String toString() {
        return getName();
    }

    private void stopRun() {
        run.scheduler().stop();
        disk.unmount();
        extraDisks.forEach(SimulatedDisk::unmount);
    }

    private void setCrashPoint(int operationCount, Runnable crash) {
        disk.setCrashPoint(operationCount, crash);
        extraDisks.forEach(extraDisk -> extraDisk.setCrashPoint(operationCount, crash));
    }

    private SimulatedWorkers getDiskWorkers(SimulatedDisk extraDisk) {
        return extraDiskWorkers.computeIfAbsent(extraDisk, _ -> createWorkers(run.scheduler()));
    }

    private SimulatedWorkers createWorkers(SimulatedScheduler scheduler) {
        return new SimulatedWorkers(scheduler, () -> random.nextLong(maxWorkerDelayNanos / 2 + 1), hardware);
    }

    private Run createRun() {
        var scheduler = new SimulatedScheduler(simulation, address.host(), random.nextLong(1L << 50));
        SimulatedWorkers workers = createWorkers(scheduler);
        InstantSource wallClock = () -> WALL_CLOCK_ORIGIN.plusNanos(simulation.getNanoTime() + wallClockOffsetNanos);
        var environment = new Environment(
                scheduler, workers, disk.mount(), wallClock, random.split(), new MemoryBudget(memoryPolicy));
        return new Run(scheduler, workers, environment, simulation.getNetwork().createTransport(address, scheduler));
    }

    private record Run(
            SimulatedScheduler scheduler,
            SimulatedWorkers workers,
            Environment environment,
            SimulatedTransport transport) {}
}
