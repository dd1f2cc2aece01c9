package io.cinder.load.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionFactory;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentEraser;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/// One attempt at [CopyRows]. It belongs to the event loop, and fetches one page while it writes the previous one.
final class TabletCopy {
    /// The end of its round ends the transaction.
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofDays(7);

    /// Doubles with each attempt, so a paused replica delays a round briefly, and a slow link still makes progress.
    private static final Duration FIRST_FETCH_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(200);

    private final NodeContext node;
    private final CopyRows task;
    private final Runnable checkActive;
    private long lastVersion;
    private int rowsIndex;
    private int pageIndex;
    private @Nullable UUID readerId;
    private @Nullable CompletableFuture<FetchRows.Page> nextPage;
    private long rowCount;

    TabletCopy(NodeContext node, CopyRows task, Runnable checkActive) {
        this.node = node;
        this.task = task;
        this.checkActive = checkActive;
        lastVersion = task.baseVersion();
    }

    CompletableFuture<CopyRows.Status> copyRows(TransactionFactory transactions) {
        var request = new TransactionRequest(
                "", task.table().getName(), null, task.round().toUserName(), TRANSACTION_TIMEOUT, LoadSource.STANDBY);
        return transactions
                .beginPartitionLoad(
                        request,
                        task.table(),
                        TransactionFactory.assumeCommits(task.partition(), /* hasSharedTablets= */ false))
                .thenCompose(this::runTransaction);
    }

    private CompletableFuture<CopyRows.Status> runTransaction(LoadTransaction transaction) {
        return Futures.repeatStep(node.environment().scheduler(), () -> copyPage(transaction))
                .thenCompose(_ -> {
                    if (rowCount == 0) {
                        transaction.abort("The source's versions have no rows");
                        return CompletableFuture.completedFuture(new CopyRows.Status(true, null));
                    }
                    return transaction
                            .prepare(List.of())
                            .thenApply(_ -> new CopyRows.Status(
                                    true,
                                    transaction.handOverParts().withMergedVersions(task.baseVersion(), lastVersion)));
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        transaction.abort("The copy did not finish: "
                                + CinderException.from(failure).getCode());
                    }
                });
    }

    /// Returns whether a further page remains.
    private CompletableFuture<Boolean> copyPage(LoadTransaction transaction) {
        checkActive.run();
        LocateRows.Rows rows = task.rows().get(rowsIndex);
        if (rows.keyScope() != null) {
            // The rank of an updated row names a version, so a key tablet keeps those of its source.
            lastVersion = rows.versionRanges()[0] - 1;
        }
        LongUnaryOperator versionMapper = createVersionMapper(rows.versionRanges(), lastVersion);
        return (nextPage == null ? fetchPage(rows) : nextPage)
                .thenApply(page -> {
                    readerId = page.readerId();
                    pageIndex++;
                    nextPage = readerId == null ? null : fetchPage(rows);
                    return page;
                })
                .thenCompose(page -> node.environment()
                        .workers()
                        .submit(WorkClass.LOAD, () -> convertParts(page.parts(), versionMapper))
                        .thenCompose(segments -> {
                            segments.forEach(segment -> rowCount += segment.rowCount());
                            return segments.isEmpty()
                                    ? CompletableFuture.allOf()
                                    : transaction.writeSegments(segments).thenRun(() -> {});
                        })
                        .thenApply(_ -> {
                            if (readerId == null) {
                                lastVersion += VersionSet.fromArray(rows.versionRanges())
                                        .countVersions();
                                pageIndex = 0;
                                rowsIndex++;
                            }
                            return rowsIndex < task.rows().size();
                        }));
    }

    private CompletableFuture<FetchRows.Page> fetchPage(LocateRows.Rows rows) {
        Address address = rows.addresses()
                .get(Math.floorMod(
                        rows.tabletId().value() + task.attemptIndex(),
                        rows.addresses().size()));
        return node.rpc()
                .call(
                        address,
                        new FetchRows(readerId, pageIndex, task.position(), task.schema(), rows),
                        FIRST_FETCH_TIMEOUT.multipliedBy(1L << task.attemptIndex()))
                .exceptionallyCompose(
                        thrown -> CinderException.from(thrown).getCode() == ErrorCode.OVERLOADED && readerId == null
                                ? Futures.completeAfter(node.environment().scheduler(), OVERLOAD_DELAY)
                                        .thenRun(checkActive)
                                        .thenCompose(_ -> fetchPage(rows))
                                : CompletableFuture.failedFuture(thrown));
    }

    /// Maps the versions in `ranges` to the consecutive ones after `baseVersion`.
    static LongUnaryOperator createVersionMapper(long[] ranges, long baseVersion) {
        long[] shifts = new long[ranges.length / 2];
        long nextVersion = baseVersion + 1;
        for (int index = 0; index < shifts.length; index++) {
            shifts[index] = nextVersion - ranges[2 * index];
            nextVersion += ranges[2 * index + 1] - ranges[2 * index];
        }
        return version -> {
            int index = Arrays.binarySearch(ranges, version);
            return version + shifts[(index >= 0 ? index : -index - 2) / 2];
        };
    }

    /// Runs in a worker. Decoding verifies the checksums of what the source has sent.
    private List<EncodedSegment> convertParts(List<FetchRows.Part> parts, LongUnaryOperator versionMapper) {
        List<EncodedSegment> segments = new ArrayList<>();
        for (FetchRows.Part part : parts) {
            Segment segment = Segment.open(SegmentSource.of(part.segment()));
            SegmentVersion binding = part.binding();
            var eraser = new SegmentEraser(
                    task.schema(),
                    binding == null ? segment : segment.bindVersion(binding.version(), binding.transactionId()));
            while (eraser.hasMoreRowGroups()) {
                eraser.exportSegment(
                                VersionSet.fromArray(part.versionRanges()),
                                _ -> DeleteVector.EMPTY,
                                RestoredTransactionIds::mapId,
                                versionMapper,
                                SourceRowReader.TARGET_PAGE_BYTES)
                        .ifPresent(bytes -> segments.add(new EncodedSegment(
                                task.partition().key(),
                                0,
                                Math.toIntExact(
                                        Segment.open(SegmentSource.of(bytes)).getRowCount()),
                                bytes)));
            }
        }
        return segments;
    }
}
