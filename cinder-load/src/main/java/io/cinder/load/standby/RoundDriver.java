package io.cinder.load.standby;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.ReadSourceLabels;
import io.cinder.protocol.standby.RoundCommands;
import io.cinder.protocol.standby.RoundId;
import io.cinder.protocol.standby.RunRound;
import io.cinder.protocol.standby.SourceClient;
import io.cinder.protocol.standby.SourcePosition;
import io.cinder.protocol.transaction.CommitTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one round of a standby. It belongs to the event loop.
final class RoundDriver {
    private static final Logger LOG = LoggerFactory.getLogger(RoundDriver.class);

    private static final Duration MIN_LOGGED_DURATION = Duration.ofSeconds(5);

    /// Spans several elections.
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(15);

    /// Keeps the command that creates or commits some partitions within a few milliseconds.
    private static final int TARGET_TABLETS_PER_STEP = 256;

    /// Each step waits for its slowest tablet, so the changed tables of a round should all start at once.
    private static final int CONCURRENT_STEP_COUNT = 256;

    private static final int CONCURRENT_LABEL_READ_COUNT = 8;

    private final NodeContext node;
    private final RunRound request;
    private final RoundId round;
    private final SourceClient source;
    private final Runnable checkPolled;
    private final CopyDispatcher dispatcher;
    private final List<RoundCommands.PartitionCopy> visibleCopies = new ArrayList<>();
    private int labelPageCount;
    private boolean hasEnded;
    private final long startNanos;

    RoundDriver(NodeContext node, RunRound request, SourceClient source, Runnable checkPolled) {
        this.node = node;
        this.request = request;
        this.round = request.standby().getRoundId();
        this.source = source;
        this.checkPolled = checkPolled;
        startNanos = node.environment().scheduler().getNanoTime();
        dispatcher = new CopyDispatcher(node, this::checkActive);
    }

    CompletableFuture<Empty> runRound() {
        return source.callLeader(request.read())
                .thenCompose(changes -> runConcurrently(
                                divideChanges(changes),
                                CONCURRENT_STEP_COUNT,
                                step -> copyPartitions(changes.source(), step))
                        .thenCompose(_ -> changes.progressByTable().isEmpty()
                                ? commitRound(changes)
                                : callCoordinator(new RoundCommands.RecordProgress(round, changes.progressByTable()))))
                .whenComplete((_, _) -> hasEnded = true);
    }

    private CompletableFuture<Empty> commitRound(ReadChanges.Changes changes) {
        Duration copyDuration = measureDuration();
        return scanLabels(changes)
                .thenCompose(_ -> readLabelLog(changes, request.read().since()))
                .thenCompose(_ -> callCoordinator(
                        new RoundCommands.CommitRound(round, changes.withoutPartitions(), visibleCopies)))
                .whenComplete((_, _) -> {
                    if (measureDuration().compareTo(MIN_LOGGED_DURATION) >= 0) {
                        LOG.info(
                                "The round of databaseId={} took durationMillis={}, with copyMillis={} for transactionCount={} and labelPageCount={}",
                                round.databaseId(),
                                measureDuration().toMillis(),
                                copyDuration.toMillis(),
                                visibleCopies.stream()
                                        .mapToInt(copy -> copy.commits().size())
                                        .sum(),
                                labelPageCount);
                    }
                });
    }

    private Duration measureDuration() {
        return Duration.ofNanos(node.environment().scheduler().getNanoTime() - startNanos);
    }

    /// Returns at least one step for each changed table.
    private static List<ReadChanges.TableChange> divideChanges(ReadChanges.Changes changes) {
        List<ReadChanges.TableChange> steps = new ArrayList<>();
        for (ReadChanges.TableChange table : changes.changedTables()) {
            List<ReadChanges.PartitionChange> partitions = new ArrayList<>();
            int tabletCount = 0;
            for (ReadChanges.PartitionChange partition : table.partitions()) {
                if (tabletCount >= TARGET_TABLETS_PER_STEP) {
                    steps.add(table.selectPartitions(partitions));
                    partitions.clear();
                    tabletCount = 0;
                }
                partitions.add(partition);
                tabletCount +=
                        Math.max(partition.indexes().length, partition.stripes().bucketCount());
            }
            steps.add(table.selectPartitions(partitions));
        }
        return steps;
    }

    private CompletableFuture<?> copyPartitions(SourcePosition position, ReadChanges.TableChange step) {
        return callCoordinator(new RoundCommands.PrepareTable(round, position.position(), step))
                .thenCompose(prepared -> locateRows(position, step, prepared).thenCompose(located -> {
                    List<CompletableFuture<RoundCommands.PartitionCopy>> copies = IntStream.range(
                                    0, step.partitions().size())
                            .mapToObj(index -> copyPartition(
                                    position,
                                    step,
                                    prepared,
                                    index,
                                    located.partitions().get(index).rows()))
                            .toList();
                    return joinAll(copies);
                }))
                .thenCompose(copies -> {
                    if (step.mode() != ReadChanges.CopyMode.INCREMENTAL) {
                        return callCoordinator(new RoundCommands.CommitHiddenRows(round, copies));
                    }
                    visibleCopies.addAll(copies);
                    return CompletableFuture.completedFuture(Empty.INSTANCE);
                });
    }

    private CompletableFuture<LocateRows.Response> locateRows(
            SourcePosition position, ReadChanges.TableChange step, RoundCommands.PreparedTable prepared) {
        List<LocateRows.Partition> partitions = Streams.zip(
                        step.partitions().stream(),
                        prepared.partitions().stream(),
                        (change, target) -> new LocateRows.Partition(change, target.sourceVersions()))
                .toList();
        return source.callLeader(new LocateRows(position, partitions));
    }

    private CompletableFuture<RoundCommands.PartitionCopy> copyPartition(
            SourcePosition position,
            ReadChanges.TableChange step,
            RoundCommands.PreparedTable prepared,
            int partitionIndex,
            List<LocateRows.Rows> rows) {
        RoundCommands.PreparedPartition target = prepared.partitions().get(partitionIndex);
        PartitionDescriptor partition = target.partition();
        List<CompletableFuture<Optional<CommitTransaction>>> commits = new ArrayList<>();
        Multimaps.asMap(Multimaps.index(rows, LocateRows.Rows::changeIndex))
                .forEach((index, tabletRows) ->
                        commits.add(dispatcher.copyTablet((taskId, attemptIndex) -> new CopyRows(
                                taskId,
                                attemptIndex,
                                round,
                                position.position(),
                                step.definition().schema(),
                                prepared.table(),
                                new PartitionDescriptor(
                                        partition.id(),
                                        partition.key(),
                                        List.of(partition.tablets().get(index)),
                                        partition.bucketCount()),
                                target.localVersions()[index],
                                tabletRows))));
        return joinAll(commits)
                .thenApply(results -> new RoundCommands.PartitionCopy(
                        step.id(),
                        step.partitions().get(partitionIndex),
                        results.stream().flatMap(Optional::stream).toList()));
    }

    private CompletableFuture<Void> scanLabels(ReadChanges.Changes changes) {
        List<ReadChanges.TableSummary> tables = changes.tables().stream()
                .filter(ReadChanges.TableSummary::needsLabelScan)
                .toList();
        if (tables.isEmpty()) {
            return CompletableFuture.allOf();
        }
        var nextKey = new AtomicReference<>(new ReadSourceLabels.ScanKey(new byte[0]));
        return Futures.repeatStep(
                node.environment().scheduler(),
                () -> copyLabels(new ReadSourceLabels(changes.source(), tables, nextKey.get(), 0))
                        .thenApply(key -> {
                            nextKey.set(new ReadSourceLabels.ScanKey(key));
                            return key.length > 0;
                        }));
    }

    /// Makes at least one read, with which the source confirms that the rows of all tables were still intact.
    private CompletableFuture<Void> readLabelLog(ReadChanges.Changes changes, @Nullable SourcePosition since) {
        long lastNumber = changes.source().labelNumber();
        long firstNumber = since == null || changes.tables().stream().allMatch(ReadChanges.TableSummary::needsLabelScan)
                ? lastNumber
                : since.labelNumber();
        List<Long> afterNumbers = LongStream.iterate(
                        firstNumber,
                        number -> number == firstNumber || number < lastNumber,
                        number -> number + ReadSourceLabels.LOG_PAGE_SIZE)
                .boxed()
                .toList();
        return runConcurrently(
                afterNumbers,
                CONCURRENT_LABEL_READ_COUNT,
                number -> copyLabels(new ReadSourceLabels(changes.source(), changes.tables(), null, number)));
    }

    /// Completes with the key of the next page.
    private CompletableFuture<byte[]> copyLabels(ReadSourceLabels read) {
        checkActive();
        return source.callLeader(read)
                .thenCompose(page -> joinAll(Lists.partition(page.labels(), ReadSourceLabels.LOG_PAGE_SIZE).stream()
                                .map(labels ->
                                        callCoordinator(new RoundCommands.StageLabels(round, labelPageCount++, labels)))
                                .toList())
                        .thenApply(_ -> page.nextKey()));
    }

    private <T> CompletableFuture<Void> runConcurrently(
            List<T> elements, int concurrency, Function<T, CompletableFuture<?>> action) {
        Iterator<T> remaining = elements.iterator();
        Supplier<CompletableFuture<Boolean>> step = () -> remaining.hasNext()
                ? action.apply(remaining.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false);
        return joinAll(Stream.generate(
                                () -> Futures.repeatStep(node.environment().scheduler(), step)
                                        .thenApply(_ -> Empty.INSTANCE))
                        .limit(Math.min(concurrency, elements.size()))
                        .toList())
                .thenRun(() -> {});
    }

    /// Fails with the first failure, without waiting for the other futures.
    private <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
        CompletableFuture<List<T>> result = Futures.allOf(futures)
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        futures.forEach(future ->
                Futures.addCallback(future, node.environment().scheduler(), _ -> {}, result::completeExceptionally));
        return result;
    }

    private <R> CompletableFuture<R> callCoordinator(LeaderRequest<R> command) {
        checkActive();
        return node.coordinator().call(command, COORDINATOR_TIMEOUT);
    }

    private void checkActive() {
        checkPolled.run();
        if (hasEnded) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The round of the standby has ended");
        }
    }
}
