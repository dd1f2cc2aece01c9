package io.cinder.server.export;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.query.QueryCancellation;
import io.cinder.server.export.ExportRequest.CancelPart;
import io.cinder.server.export.ExportRequest.PartId;
import io.cinder.server.export.ExportRequest.PartStatus;
import io.cinder.server.export.ExportRequest.PollPart;
import io.cinder.server.export.ExportRequest.StartPart;
import io.cinder.server.export.ExportRequest.UploadedFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/// Runs the parts that exports assign to this node, for as long as they ask for their status. Event loop.
final class PartService {
    private static final class RunningPart {
        final QueryCancellation cancellation = new QueryCancellation();
        final CompletableFuture<PartStatus> result = new CompletableFuture<>();
        CompletableFuture<PartStatus> response = new CompletableFuture<>();
        Cancellable leaseTimer = () -> {};
    }

    private final Scheduler scheduler;
    private final BiFunction<StartPart, QueryCancellation, CompletableFuture<List<UploadedFile>>> writePart;
    private final Map<PartId, RunningPart> parts = new HashMap<>();

    /// @param writePart must not block; any thread may complete its result
    PartService(
            Scheduler scheduler,
            Rpc rpc,
            BiFunction<StartPart, QueryCancellation, CompletableFuture<List<UploadedFile>>> writePart) {
        this.scheduler = scheduler;
        this.writePart = writePart;
        rpc.registerHandler(StartPart.class, this::startPart);
        rpc.registerHandler(PollPart.class, request -> pollPart(request.partId()));
        rpc.registerReceiver(CancelPart.class, (_, message) -> removePart(message.partId()));
    }

    private CompletableFuture<PartStatus> startPart(StartPart request) {
        parts.computeIfAbsent(request.getPartId(), _ -> {
            var part = new RunningPart();
            Futures.addCallback(
                    writePart.apply(request, part.cancellation).whenCompleteAsync((_, _) -> {}, scheduler),
                    scheduler,
                    files -> {
                        part.result.complete(new PartStatus(true, files));
                        part.response.complete(part.result.resultNow());
                    },
                    failure -> {
                        part.result.completeExceptionally(failure);
                        part.response.completeExceptionally(failure);
                    });
            return part;
        });
        return pollPart(request.getPartId());
    }

    private CompletableFuture<PartStatus> pollPart(PartId id) {
        RunningPart part = parts.get(id);
        if (part == null) {
            return CompletableFuture.failedFuture(
                    new CinderException(ErrorCode.UNREACHABLE, "The node has restarted, or no longer runs " + id));
        }
        part.leaseTimer.cancel();
        part.leaseTimer = scheduler.schedule(ExportRequest.LEASE_TIME, () -> removePart(id));
        if (part.result.isDone()) {
            return part.result;
        }
        var response = new CompletableFuture<PartStatus>();
        part.response = response;
        scheduler.schedule(ExportRequest.MAX_RESPONSE_DELAY, () -> response.complete(PartStatus.RUNNING));
        return response;
    }

    private void removePart(PartId id) {
        RunningPart part = parts.remove(id);
        if (part != null) {
            part.leaseTimer.cancel();
            part.cancellation.cancel();
        }
    }
}
