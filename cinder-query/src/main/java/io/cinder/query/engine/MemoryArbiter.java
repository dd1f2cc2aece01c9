package io.cinder.query.engine;

import com.google.common.collect.Sets;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.query.memory.QueryMemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/// Decides which queries of a node continue when they need more memory than it has. Thread-safe.
///
/// Queries that grow together are all refused. So a refused query releases its memory and enters a queue, whose first
/// query runs again while no other large one does. A result that its client has stopped reading is evicted.
final class MemoryArbiter {
    /// A slow client can take seconds to empty its socket's buffers.
    private static final Duration EVICTION_IDLE_TIME = Duration.ofSeconds(5);

    /// A query, or a set of queries, is *large* if it holds more than this fraction of the memory of all.
    private static final int LARGE_DIVISOR = 8;

    private final QueryMemoryPool pool;
    private final Set<QueryResources> queries = ConcurrentHashMap.newKeySet();
    /// The elapsed time of each evicted query at its eviction.
    private final Map<QueryResources, Duration> evictionTimes = new ConcurrentHashMap<>();
    private final Queue<QueryResources> restartQueue = new ConcurrentLinkedQueue<>();
    private volatile @Nullable QueryResources restartedQuery;
    private volatile boolean hasRefusalSinceRestart;

    MemoryArbiter(QueryMemoryPool pool) {
        this.pool = pool;
    }

    void addQuery(QueryResources query) {
        queries.add(query);
    }

    void removeQuery(QueryResources query) {
        queries.remove(query);
        evictionTimes.remove(query);
    }

    int getQueryCount() {
        return queries.size();
    }

    /// Returns the number of queries that wait for a restart, or for their reader since `idleTime` ago.
    long countInactiveQueries(Duration idleTime) {
        return restartQueue.size()
                + queries.stream().filter(query -> query.isIdleFor(idleTime)).count();
    }

    /// Evicts the largest unread result, if those together are large.
    void evictUnreadResult() {
        List<QueryResources> unread = queries.stream()
                .filter(query -> query.isIdleFor(EVICTION_IDLE_TIME) && !evictionTimes.containsKey(query))
                .toList();
        if (areLarge(unread)) {
            QueryResources largest = Collections.max(unread, Comparator.comparingLong(MemoryArbiter::getUsedBytes));
            evictionTimes.put(largest, largest.getDeadline().getElapsedTime());
            // It may have closed meanwhile.
            evictionTimes.keySet().retainAll(queries);
            largest.getDeadline().evictResult();
        }
    }

    /// Blocks until `query` may run again. It then has priority until [#endRestart].
    void awaitRestart(QueryResources query) {
        if (query.equals(restartedQuery)) {
            restartedQuery = null;
        } else {
            restartQueue.add(query);
            hasRefusalSinceRestart = true;
        }
        query.getDeadline().waitUntil(() -> query.equals(restartQueue.peek()));
        // Later queries do not count, because they could make it wait forever.
        List<QueryResources> competitors = new ArrayList<>(queries);
        query.getDeadline().waitUntil(() -> {
            evictUnreadResult();
            competitors.removeAll(Set.copyOf(restartQueue));
            competitors.removeIf(this::ignoresEviction);
            return !areLarge(competitors);
        });
        hasRefusalSinceRestart = false;
        restartedQuery = query;
    }

    /// Returns false if `query` was refused after a restart although no other query competed with it.
    boolean canRestartHelp(QueryResources query) {
        return !query.equals(restartedQuery)
                || hasRefusalSinceRestart
                || areLarge(List.copyOf(Sets.difference(Set.copyOf(queries), Set.copyOf(restartQueue))));
    }

    /// Has no effect unless `query` has called [#awaitRestart].
    void endRestart(QueryResources query) {
        if (query.equals(restartedQuery)) {
            restartedQuery = null;
        }
        restartQueue.remove(query);
    }

    /// Throws `OVERLOADED` if `query` could make a restarted query fail again.
    void checkPriority(QueryResources query) {
        QueryResources restarted = restartedQuery;
        if (restarted != null
                && !restarted.equals(query)
                && pool.getAvailableBytes() < pool.getUsedBytes()
                && areLarge(List.of(query))) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "An earlier query needs the memory of this one: maxTotalMemoryBytes=" + pool.getCapacityBytes());
        }
    }

    /// A cursor stays open while its connection runs another query, which may be in the queue.
    private boolean ignoresEviction(QueryResources query) {
        Duration time = evictionTimes.get(query);
        return time != null && query.getDeadline().getElapsedTime().minus(time).compareTo(EVICTION_IDLE_TIME) >= 0;
    }

    private boolean areLarge(List<QueryResources> selected) {
        return selected.stream().mapToLong(MemoryArbiter::getUsedBytes).sum()
                > Math.max(0, pool.getCapacityBytes() / LARGE_DIVISOR);
    }

    private static long getUsedBytes(QueryResources query) {
        return query.getMemory().getUsedBytes();
    }
}
