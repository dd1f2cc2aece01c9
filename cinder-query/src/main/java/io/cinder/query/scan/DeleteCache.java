package io.cinder.query.scan;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.RowRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// This node's copy of the deletes that requests name by a [DeleteRange]. It reads and parses each of them once.
///
/// A range resolves to exactly its deletes or fails, also if the coordinators have released some of them meanwhile.
public final class DeleteCache {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    /// A table leaves the cache after one to two intervals without a request.
    private static final Duration EVICTION_INTERVAL = Duration.ofHours(1);

    /// Consecutive deletes of a table, as they were at `readIndex` or later.
    private record Copy(long readIndex, long[] numbers, RemovalList deletes) {
        static final Copy EMPTY = new Copy(Long.MAX_VALUE, new long[0], RemovalList.EMPTY);

        @Nullable
        RemovalList findDeletes(DeleteRange range) {
            int lastIndex = Arrays.binarySearch(numbers, range.lastNumber());
            return lastIndex >= 0 && numbers[0] == range.firstNumber() && readIndex >= range.minReadIndex()
                    ? deletes.selectPrefix(lastIndex + 1)
                    : null;
        }

        /// Returns the part with which `range` starts.
        Copy selectStart(DeleteRange range) {
            int firstIndex = Arrays.binarySearch(numbers, range.firstNumber());
            if (firstIndex < 0 || readIndex < range.minReadIndex()) {
                return EMPTY;
            }
            return firstIndex == 0
                    ? this
                    : new Copy(
                            readIndex,
                            Arrays.copyOfRange(numbers, firstIndex, numbers.length),
                            RemovalList.of(List.copyOf(deletes.removals().subList(firstIndex, numbers.length))));
        }

        Copy appendPage(ReadDeletes.Page page) {
            List<ParsedRemoval> removals = new ArrayList<>(deletes.removals());
            page.deletes().forEach(delete -> removals.add(ParsedRemoval.parseRemoval(delete.removal())));
            return new Copy(
                    Math.min(readIndex, page.logIndex()),
                    Longs.concat(
                            numbers,
                            Longs.toArray(Lists.transform(page.deletes(), ReadDeletes.Delete::sequenceNumber))),
                    RemovalList.of(removals));
        }

        long getFirstNumber() {
            return numbers.length == 0 ? 0 : numbers[0];
        }

        long getLastNumber() {
            return numbers.length == 0 ? 0 : numbers[numbers.length - 1];
        }
    }

    private static final class Table {
        final MemoryReservation memory;
        volatile Copy current = Copy.EMPTY;

        /// Serves the queries that took their snapshots before the oldest deletes became obsolete.
        volatile Copy previous = Copy.EMPTY;

        volatile boolean isUsed = true;
        CompletableFuture<?> pendingRead = CompletableFuture.allOf();

        Table(MemoryReservation memory) {
            this.memory = memory;
        }

        @Nullable
        RemovalList findDeletes(DeleteRange range) {
            isUsed = true;
            RemovalList deletes = current.findDeletes(range);
            return deletes != null ? deletes : previous.findDeletes(range);
        }

        void replaceCopy(Copy copy) {
            if (copy.getFirstNumber() != current.getFirstNumber()) {
                previous = current;
            }
            current = copy;
            int sharedIndex = Arrays.binarySearch(previous.numbers(), copy.getFirstNumber());
            long previousBytes = previous.deletes().removals().stream()
                    .limit(sharedIndex < 0 ? Long.MAX_VALUE : sharedIndex)
                    .mapToLong(ParsedRemoval::memoryBytes)
                    .sum();
            // No scan of the table can do without them.
            memory.forceAddBytes(copy.deletes().sumMemoryBytes() + previousBytes - memory.getSizeBytes());
        }
    }

    private final Environment environment;
    private final CoordinatorClient coordinator;
    private final Map<TableId, Table> tables = new ConcurrentHashMap<>();

    /// @param environment that of the main loop, to which `coordinator` belongs
    public DeleteCache(Environment environment, CoordinatorClient coordinator) {
        this.environment = environment;
        this.coordinator = coordinator;
    }

    /// Returns the deletes that one of `removals` names, or none. It completes on the calling loop, which is `caller`.
    CompletableFuture<RemovalList> loadDeletes(List<RowRemoval> removals, Scheduler caller) {
        for (RowRemoval removal : removals) {
            DeleteRange range = removal.storedDeletes();
            if (range != null) {
                Table table = tables.get(range.tableId());
                RemovalList deletes = table == null ? null : table.findDeletes(range);
                return deletes != null
                        ? CompletableFuture.completedFuture(deletes)
                        : Futures.callAcrossLoops(caller, environment.scheduler(), () -> loadRange(range));
            }
        }
        return CompletableFuture.completedFuture(RemovalList.EMPTY);
    }

    Scheduler getScheduler() {
        return environment.scheduler();
    }

    private CompletableFuture<RemovalList> loadRange(DeleteRange range) {
        Table table = tables.computeIfAbsent(range.tableId(), this::createTable);
        RemovalList deletes = table.findDeletes(range);
        if (deletes != null) {
            return CompletableFuture.completedFuture(deletes);
        }
        if (!table.pendingRead.isDone()) {
            return table.pendingRead.thenCompose(_ -> loadRange(range));
        }
        Copy known = table.current;
        CompletableFuture<@Nullable RemovalList> read = environment
                .workers()
                .submit(WorkClass.QUERY, () -> known.selectStart(range))
                .thenCompose(start -> readPages(start, range))
                .thenApply(copy -> {
                    RemovalList found = copy.findDeletes(range);
                    if (found != null) {
                        table.replaceCopy(copy);
                    }
                    return found;
                });
        table.pendingRead = read;
        return read.thenApply(found -> {
            if (found == null) {
                throw new CinderException(
                        ErrorCode.VERSION_NOT_AVAILABLE,
                        "A purge or a drop has released a DELETE of the snapshot of tableId=" + range.tableId());
            }
            return found;
        });
    }

    /// Stops early if the range has been released.
    private CompletableFuture<Copy> readPages(Copy start, DeleteRange range) {
        if (start.getLastNumber() >= range.lastNumber()) {
            return CompletableFuture.completedFuture(start);
        }
        return coordinator
                .call(new ReadDeletes(range, start.getLastNumber()), READ_TIMEOUT)
                .thenCompose(page -> page.deletes().isEmpty()
                        ? CompletableFuture.completedFuture(start)
                        : environment
                                .workers()
                                .submit(WorkClass.QUERY, () -> start.appendPage(page))
                                .thenCompose(copy -> readPages(copy, range)));
    }

    private Table createTable(TableId tableId) {
        var table = new Table(
                environment.memory().getPool(MemoryShare.CHUNK_CACHE).openReservation("the deletes of a table"));
        scheduleEviction(tableId, table);
        return table;
    }

    private void scheduleEviction(TableId tableId, Table table) {
        environment.scheduler().schedule(EVICTION_INTERVAL, () -> {
            if (table.isUsed || !table.pendingRead.isDone()) {
                table.isUsed = false;
                scheduleEviction(tableId, table);
            } else {
                tables.remove(tableId);
                table.memory.close();
            }
        });
    }
}
