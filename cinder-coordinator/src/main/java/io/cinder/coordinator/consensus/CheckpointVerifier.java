package io.cinder.coordinator.consensus;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Message;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Verifies this member's checkpoint when a follower cannot download it. Confined to the event loop.
final class CheckpointVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointVerifier.class);

    /// A follower whose own disk fails reports every download, and each verification reads the whole store.
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);

    @TypeId(5)
    record DownloadFailed(long snapshotIndex) implements Message {}

    private final MemberContext context;
    private boolean busy;

    CheckpointVerifier(MemberContext context) {
        this.context = context;
    }

    /// Calls `onDamage` if the current checkpoint is the reported one, is damaged, and another voter can replace it.
    void verifyCheckpoint(MemberStorage storage, DownloadFailed report, Consumer<CinderException> onDamage) {
        if (busy || !isCurrent(storage, report)) {
            return;
        }
        busy = true;
        CompletableFuture<Empty> verification = context.runInBackground(() -> {
                    context.store()
                            .verifyCheckpoint(CheckpointDirectories.getSnapshotPath(report.snapshotIndex()), Set.of());
                    return Empty.INSTANCE;
                })
                .whenComplete((_, _) -> context.getScheduler().schedule(MIN_INTERVAL, () -> busy = false));
        Futures.addCallback(verification, context.getScheduler(), _ -> {}, failure -> {
            if (isCurrent(storage, report)) {
                LOG.error(
                        "The checkpoint of snapshotIndex={} is damaged: {}",
                        report.snapshotIndex(),
                        failure.getMessage());
                if (storage.getStatus().memberLists().getLast().voters().size() > 1) {
                    onDamage.accept(failure);
                }
            }
        });
    }

    private static boolean isCurrent(MemberStorage storage, DownloadFailed report) {
        return storage.findSnapshot()
                .filter(snapshot -> snapshot.position().index() == report.snapshotIndex())
                .isPresent();
    }
}
