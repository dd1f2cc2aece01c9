package io.cinder.coordinator.publish;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.publish.PollPublishes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/// Answers the nodes' long polls from the [PublishFeed], on leaders and followers. Confined to the event loop.
public final class PollService {
    /// Bounds how long the poll of a node that has gone stays in memory.
    private static final Duration MAX_WAIT = Duration.ofSeconds(30);

    private record WaitingPoll(
            PollPublishes request, CompletableFuture<PollPublishes.Response> response, Cancellable timer) {}

    private final Scheduler scheduler;
    private final Supplier<Optional<PublishFeed>> feed;
    private final int pageSize;
    private final BooleanSupplier isBusy;
    private final ListMultimap<NodeId, WaitingPoll> waitingPolls = ArrayListMultimap.create();
    private boolean notificationScheduled;

    /// @param feed returns the feed of the current generation of the state, or nothing after a failed entry
    /// @param pageSize a response ends with the log entry that reaches this count of tablets
    /// @param isBusy whether this is a leader whose followers should answer the polls instead
    public PollService(
            Scheduler scheduler, Supplier<Optional<PublishFeed>> feed, int pageSize, BooleanSupplier isBusy) {
        this.isBusy = isBusy;
        this.scheduler = scheduler;
        this.feed = feed;
        this.pageSize = pageSize;
    }

    public CompletableFuture<PollPublishes.Response> pollEvents(PollPublishes request) {
        int epoch = getFeed().getEpoch();
        if (request.epoch() != epoch) {
            throw new CinderException(
                    request.epoch() < epoch ? ErrorCode.STALE_INCARNATION : ErrorCode.NOT_LEADER,
                    "nodeId=%s polls epoch=%d, but this coordinator is in epoch=%d"
                            .formatted(request.nodeId(), request.epoch(), epoch));
        }
        PollPublishes.Response available = readEvents(request);
        if (!(available instanceof PollPublishes.Events events)
                || !events.events().isEmpty()) {
            return CompletableFuture.completedFuture(available);
        }
        var response = new CompletableFuture<PollPublishes.Response>();
        Cancellable timer = scheduler.schedule(Comparators.min(request.maxWait(), MAX_WAIT), () -> {
            answerPoll(request, response);
            waitingPolls.get(request.nodeId()).removeIf(poll -> poll.response().isDone());
        });
        waitingPolls.put(request.nodeId(), new WaitingPoll(request, response, timer));
        return response;
    }

    /// Answers the polls in a later task, so that entries which are applied together share one response per node.
    public void onEntryApplied() {
        if (!notificationScheduled) {
            notificationScheduled = true;
            scheduler.execute(() -> {
                notificationScheduled = false;
                feed.get().ifPresent(current -> current.notifyAndEvict(this::answerPolls));
            });
        }
    }

    private void answerPolls(NodeId nodeId) {
        for (WaitingPoll poll : waitingPolls.removeAll(nodeId)) {
            poll.timer().cancel();
            answerPoll(poll.request(), poll.response());
        }
    }

    private void answerPoll(PollPublishes request, CompletableFuture<PollPublishes.Response> response) {
        try {
            response.complete(readEvents(request));
        } catch (CinderException failure) {
            response.completeExceptionally(failure);
        }
    }

    private PublishFeed getFeed() {
        return feed.get()
                .orElseThrow(() -> new CinderException(
                        ErrorCode.NOT_LEADER, "This coordinator has no publish feed until it has rebuilt its state"));
    }

    private PollPublishes.Response readEvents(PollPublishes request) {
        Optional<List<PublishFeed.Item>> items = getFeed().findItemsAfter(request.nodeId(), request.afterIndex());
        if (items.isEmpty() || request.epoch() != getFeed().getEpoch()) {
            return new PollPublishes.Truncated();
        }
        var page = new EventPage();
        long lastEventIndex = request.afterIndex();
        for (PublishFeed.Item item : items.get()) {
            if (page.isFull(pageSize) && item.stamp().logIndex() > lastEventIndex) {
                return page.createResponse(lastEventIndex, isBusy.getAsBoolean());
            }
            page.addEvent(item.event());
            if (page.isOversized()) {
                return new PollPublishes.Truncated();
            }
            lastEventIndex = item.stamp().logIndex();
        }
        // A follower can be behind the node's cursor, which must not move backwards.
        return page.createResponse(Math.max(request.afterIndex(), getFeed().getLastIndex()), isBusy.getAsBoolean());
    }
}
