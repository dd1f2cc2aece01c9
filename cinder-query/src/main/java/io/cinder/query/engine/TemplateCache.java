package io.cinder.query.engine;

import com.google.common.cache.CacheBuilder;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.query.QuerySession;
import io.cinder.sql.expression.Expression.Constant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The [QueryTemplate]s of the latest short queries. Thread-safe.
final class TemplateCache {
    /// A dashboard's template takes about 20 KB. They are softly referenced, so a small heap holds fewer.
    private static final int MAX_SHAPE_COUNT = 512;

    /// The texts of one shape differ in their other literals, or in the lengths of their lists.
    private static final int MAX_TEMPLATES_PER_SHAPE = 8;

    /// The planner chooses among views by their sizes, which change.
    private static final long MAX_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    /// A template that has the text of a query, whose literals are `constants`.
    record Match(QueryTemplate template, List<Constant> constants) {}

    private record Key(@Nullable String database, long textHash) {}

    private record Entry(QueryTemplate template, long creationNanos) {}

    private final LongSupplier nanoClock;

    /// Each list starts with its newest entry.
    private final ConcurrentMap<Key, List<Entry>> entries = CacheBuilder.newBuilder()
            .softValues()
            .maximumSize(MAX_SHAPE_COUNT)
            .<Key, List<Entry>>build()
            .asMap();

    TemplateCache(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    @Nullable
    Match findTemplate(QueryHistory.Shape shape, String sql, QuerySession session, Catalog catalog) {
        if (!QueryTemplate.supportsSession(session)) {
            return null;
        }
        long nowNanos = nanoClock.getAsLong();
        for (Entry entry : entries.getOrDefault(createKey(shape), List.of())) {
            QueryTemplate template = entry.template();
            if (nowNanos - entry.creationNanos() < MAX_AGE_NANOS
                    && template.matchesCatalog(catalog)
                    && template.matchesSession(session)) {
                List<Constant> constants = template.matchText(sql);
                if (constants != null) {
                    return new Match(template, constants);
                }
            }
        }
        return null;
    }

    /// Adds `template` in place of those that match its text `sql` in `session`.
    void addTemplate(QueryHistory.Shape shape, String sql, QuerySession session, QueryTemplate template) {
        entries.merge(
                createKey(shape),
                List.of(new Entry(template, nanoClock.getAsLong())),
                (earlier, added) -> Stream.concat(
                                added.stream(),
                                earlier.stream()
                                        .filter(entry -> !entry.template().matchesSession(session)
                                                || entry.template().matchText(sql) == null))
                        .limit(MAX_TEMPLATES_PER_SHAPE)
                        .toList());
    }

    void removeTemplate(QueryHistory.Shape shape, QueryTemplate template) {
        entries.computeIfPresent(
                createKey(shape),
                (_, earlier) -> earlier.stream()
                        .filter(entry -> !entry.template().equals(template))
                        .toList());
    }

    private static Key createKey(QueryHistory.Shape shape) {
        return new Key(shape.database(), shape.textHash());
    }
}
