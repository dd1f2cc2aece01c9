package io.cinder.storage.compaction;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Verifies the checksums of all segments of one disk, so that corruption is repaired while other copies are intact.
/// It belongs to the event loop.
///
/// A pass goes from the newest file to the oldest, so one file number is its whole progress, and new files cannot
/// prolong it. That number is stored, and a restarted node resumes from it.

public final class Scrubber {
    private static final RecordCodec<Progress> CODEC = RecordCodec.of(Progress.class);
    private static final RecordCodec<NextPass> NEXT_PASS_CODEC = RecordCodec.of(NextPass.class);

    /// Leaves half a day of three for restarts and a busy disk. For 10 TB, it takes 46 MB/s over all disks.
    private static final Duration MAX_PASS_DURATION = Duration.ofHours(60);

    /// About 1% of a disk's bandwidth.
    private static final long MIN_BYTES_PER_SECOND = 12 << 20;

    /// A small segment costs about as much as reading this many bytes.
    private static final long MIN_SEGMENT_COST_BYTES = 64 << 10;

    /// The progress is stored this often per interval between passes: by default, once a minute.
    private static final int SAVES_PER_PASS_INTERVAL = 60;

    /// The record of the file `scrub`.
    ///
    /// @param fileNumber the files below this number remain; 0 between passes
    record Progress(long fileNumber) {}

    /// The record of the file `scrub-due`, which keeps restarts from postponing a pass.
    record NextPass(long dueEpochMillis) {}

    private record QueuedSegment(Replica replica, Rowset rowset, StoredSegment segment) {}

    /// @param passDelay the time until the next pass, if `fileNumber` is 0
    private record Continuation(long fileNumber, Duration passDelay) {}

    private final StorageDisk disk;
    private final ReplicaStore replicas;
    private final RowsetVerifier verifier;
    private final Duration passInterval;
    private final Scheduler scheduler;
    private final MirroredFile<Progress> progressFile;
    private final MirroredFile<NextPass> nextPassFile;
    private final Deque<QueuedSegment> queue = new ArrayDeque<>();
    private long fileNumber;
    private long lastSaveNanos;
    private Cancellable timer = () -> {};
    private boolean stopped;

    /// @param passInterval the time between passes, and before the first one unless that resumes
    public Scrubber(StorageDisk disk, ReplicaStore replicas, RowsetVerifier verifier, Duration passInterval) {
        this.disk = disk;
        this.replicas = replicas;
        this.verifier = verifier;
        this.passInterval = passInterval;
        scheduler = disk.getEnvironment().scheduler();
        progressFile = new MirroredFile<>(disk.getEnvironment().disk(), "scrub", CODEC);
        nextPassFile = new MirroredFile<>(disk.getEnvironment().disk(), "scrub-due", NEXT_PASS_CODEC);
    }

    public void start() {
        if (disk.getState() == StorageDisk.State.UNRECOVERED) {
            return;
        }
        lastSaveNanos = scheduler.getNanoTime();
        continueAfter(disk.getEnvironment().workers().submit(WorkClass.BACKGROUND, () -> {
            Optional<NextPass> nextPass = nextPassFile.recoverRecord();
            long storedNumber =
                    progressFile.recoverRecord().map(Progress::fileNumber).orElse(0L);
            return new Continuation(
                    storedNumber,
                    nextPass.isEmpty() && storedNumber == 0
                            ? storeNextPass()
                            : nextPass.map(this::computeDelay).orElse(passInterval));
        }));
    }

    public void stop() {
        stopped = true;
        timer.cancel();
    }

    /// Returns the share of a pass that a segment of `sizeBytes` takes on a disk with `liveBytes`.
    static Duration computeStepDuration(long sizeBytes, long liveBytes) {
        long bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, liveBytes / MAX_PASS_DURATION.toSeconds());
        return Duration.ofSeconds(Math.max(MIN_SEGMENT_COST_BYTES, sizeBytes)).dividedBy(bytesPerSecond);
    }

    /// Returns the time until that pass. It blocks.
    private Duration storeNextPass() throws IOException {
        nextPassFile.writeRecord(new NextPass(disk.getEnvironment().wallClock().millis() + passInterval.toMillis()));
        return passInterval;
    }

    /// Limits the delay, because the clock may have jumped.
    private Duration computeDelay(NextPass nextPass) {
        long delayMillis =
                nextPass.dueEpochMillis() - disk.getEnvironment().wallClock().millis();
        return Duration.ofMillis(Math.clamp(delayMillis, 0, passInterval.toMillis()));
    }

    /// Without its stored progress, a pass only repeats work, so it continues after a failure.
    private void continueAfter(CompletableFuture<Continuation> progressAccess) {
        Futures.addCallback(progressAccess, scheduler, this::continuePass, failure -> {
            disk.getMonitor().reportFailure("access the progress of the scrub", failure);
            continuePass(new Continuation(fileNumber, passInterval));
        });
    }

    private void continuePass(Continuation continuation) {
        fileNumber = continuation.fileNumber();
        if (fileNumber == 0) {
            fileNumber = Long.MAX_VALUE;
            scheduleStep(continuation.passDelay(), this::startNextFile);
        } else {
            startNextFile();
        }
    }

    private void startNextFile() {
        Optional<DataFile> file = disk.getFileTable().findPreviousFile(fileNumber);
        fileNumber = file.map(DataFile::getNumber).orElse(0L);
        file.ifPresent(this::queueSegments);
        scheduleStep(Duration.ZERO, this::verifyNextSegment);
    }

    private void queueSegments(DataFile file) {
        for (Replica replica : replicas.listReplicasIn(List.of(file))) {
            for (Rowset rowset : replica.getRowsets()) {
                for (StoredSegment segment : rowset.getSegments()) {
                    if (segment.getFile().equals(file)) {
                        queue.add(new QueuedSegment(replica, rowset, segment));
                    }
                }
            }
        }
    }

    private void verifyNextSegment() {
        QueuedSegment next = queue.poll();
        while (next != null && !next.replica().containsRowset(next.rowset())) {
            next = queue.poll();
        }
        if (next == null) {
            finishFile();
            return;
        }
        long endNanos = scheduler.getNanoTime()
                + computeStepDuration(
                                next.segment().getSizeBytes(),
                                disk.getFileTable().getLiveBytes())
                        .toNanos();
        verifier.verifySegments(
                next.replica(),
                next.rowset(),
                List.of(next.segment()),
                () -> scheduleStep(
                        Duration.ofNanos(Math.max(0, endNanos - scheduler.getNanoTime())), this::verifyNextSegment));
    }

    private void finishFile() {
        if (fileNumber != 0
                && scheduler.getNanoTime() - lastSaveNanos < passInterval.toNanos() / SAVES_PER_PASS_INTERVAL) {
            startNextFile();
            return;
        }
        lastSaveNanos = scheduler.getNanoTime();
        var progress = new Progress(fileNumber);
        continueAfter(disk.getEnvironment().workers().submit(WorkClass.BACKGROUND, () -> {
            progressFile.writeRecord(progress);
            return new Continuation(progress.fileNumber(), progress.fileNumber() == 0 ? storeNextPass() : passInterval);
        }));
    }

    private void scheduleStep(Duration delay, Runnable step) {
        if (!stopped) {
            timer = scheduler.schedule(delay, step);
        }
    }
}
