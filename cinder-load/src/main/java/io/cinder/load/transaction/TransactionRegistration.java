package io.cinder.load.transaction;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Puts the begin of one transaction in the log before any command that needs it. It belongs to the event loop.
///
/// A push or a batch of a routine load starts under a reserved ID, so that a short one needs only one command.
final class TransactionRegistration {

    private final TransactionContext context;
    private final Cancellable timer;

    /// Null once the begin is known to be in the log.
    private @Nullable DeferredBegin deferredBegin;

    TransactionRegistration(TransactionContext context, @Nullable DeferredBegin deferredBegin) {
        this.context = context;
        this.deferredBegin = deferredBegin;
        this.timer = deferredBegin == null
                ? () -> {}
                : context.getScheduler().schedule(DeferredBegin.MAX_DELAY, this::logBeginInBackground);
    }

    /// Completes when the begin is in the log.
    CompletableFuture<?> logBegin() {
        return sendBegin(deferredBegin);
    }

    /// A failure needs no handling, because the commit repeats the begin.
    void logBeginInBackground() {
        Futures.addCallback(
                sendBegin(deferredBegin == null ? null : deferredBegin.allowWaiting()),
                context.getScheduler(),
                _ -> {},
                _ -> {});
    }

    Command<CommitTransaction.Response> createCommitCommand(CommitTransaction commit) {
        DeferredBegin begin = takeBegin();
        return begin == null ? commit : new BeginAndCommit(begin, commit);
    }

    /// Returns the begin that a commit command must carry, or null if it is in the log.
    @Nullable
    DeferredBegin takeBegin() {
        timer.cancel();
        return deferredBegin;
    }

    private CompletableFuture<?> sendBegin(@Nullable DeferredBegin command) {
        timer.cancel();
        return command == null
                ? CompletableFuture.completedFuture(Empty.INSTANCE)
                : context.callCoordinator(command).thenRun(() -> deferredBegin = null);
    }
}
