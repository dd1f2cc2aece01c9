package io.cinder.coordinator.consensus;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Delays the leader's messages that only announce a new commit index. Confined to the event loop.
///
/// MicroRaft sends one to each follower after each commit, and each is answered, which doubles the messages of an
/// entry. In a busy group, the next entry soon carries the same index, and the delayed message is dropped.
final class NotificationDelayer {
    /// Longer than the usual interval between entries, and short beside a heartbeat period.
    static final Duration MAX_DELAY = Duration.ofMillis(25);

    private static final class Follower {
        private long sentCommitIndex;
        private @Nullable Cancellable timer;
        private Runnable newestSend = () -> {};
    }

    private final Scheduler scheduler;
    private final BiConsumer<Address, RaftEnvelope> sender;
    private final Map<Address, Follower> followers = new HashMap<>();
    private long readIndex;

    NotificationDelayer(Scheduler scheduler, BiConsumer<Address, RaftEnvelope> sender) {
        this.scheduler = scheduler;
        this.sender = sender;
    }

    /// Exempts the commits through `logIndex`, which a read has seen: a query may wait for a follower to publish them.
    void recordRead(long logIndex) {
        readIndex = logIndex;
    }

    void sendEnvelope(Address target, RaftEnvelope envelope) {
        if (!(envelope.payload() instanceof RaftEnvelope.AppendEntries request)) {
            sender.accept(target, envelope);
            return;
        }
        Follower follower = followers.computeIfAbsent(target, _ -> new Follower());
        follower.newestSend = () -> {
            if (follower.timer != null) {
                follower.timer.cancel();
                follower.timer = null;
            }
            follower.sentCommitIndex = request.commitIndex();
            sender.accept(target, envelope);
        };
        // The leader numbers each request whose answer it needs: those with entries, and those for a read.
        if (request.sequence().flowControlNumber() != 0
                || request.commitIndex() <= follower.sentCommitIndex
                || follower.sentCommitIndex < readIndex) {
            follower.newestSend.run();
        } else if (follower.timer == null) {
            follower.timer = scheduler.schedule(MAX_DELAY, () -> follower.newestSend.run());
        }
    }
}
