package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.schema.DataType;
import io.cinder.query.ResultColumn;
import io.cinder.sql.statement.RowFilter;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Declares the columns of a listing, each with the function that computes it from an element.
public final class ResultTable<T> {
    /// A reference, and a boxed number or a short string.
    private static final long BYTES_PER_VALUE = 40;

    private final List<ResultColumn> columns = new ArrayList<>();
    private final List<Function<T, @Nullable Object>> accessors = new ArrayList<>();
    private @Nullable ZoneId timeZone;

    /// `accessor` returns null or the object that [Values] lists for `type`.
    public ResultTable<T> addColumn(String name, DataType type, Function<T, @Nullable Object> accessor) {
        columns.add(new ResultColumn(name, type, true));
        accessors.add(accessor);
        return this;
    }

    public ResultTable<T> addText(String name, Function<T, @Nullable Object> accessor) {
        return addColumn(name, DataType.STRING, element -> Objects.toString(accessor.apply(element), null));
    }

    public ResultTable<T> addNumber(String name, ToLongFunction<T> accessor) {
        return addColumn(name, DataType.BIGINT, accessor::applyAsLong);
    }

    /// Adds a column that needs [#withTimeZone]. `accessor` returns null or milliseconds since the epoch.
    public ResultTable<T> addTime(String name, Function<T, @Nullable Long> accessor) {
        return addColumn(name, DataType.ofDateTime(3), element -> {
            Long epochMillis = accessor.apply(element);
            return epochMillis == null ? null : Instant.ofEpochMilli(epochMillis);
        });
    }

    /// Returns a copy that lists times in the session's zone, in which its statements also read them.
    public ResultTable<T> withTimeZone(ZoneId sessionZone) {
        var copy = new ResultTable<T>();
        copy.columns.addAll(columns);
        copy.accessors.addAll(accessors);
        copy.timeZone = sessionZone;
        return copy;
    }

    /// Adds columns that clients expect but that have no meaning in Cinder.
    public ResultTable<T> addNulls(DataType type, String... names) {
        for (String name : names) {
            addColumn(name, type, _ -> null);
        }
        return this;
    }

    List<ResultColumn> getColumns() {
        return List.copyOf(columns);
    }

    List<@Nullable Object> computeRow(T element) {
        return new ArrayList<>(viewRow(element));
    }

    /// Returns a row that computes each value when it is read.
    List<@Nullable Object> viewRow(T element) {
        return Lists.<Function<T, @Nullable Object>, @Nullable Object>transform(accessors, accessor -> {
            Object value = accessor.apply(element);
            return value instanceof Instant time ? LocalDateTime.ofInstant(time, requireNonNull(timeZone)) : value;
        });
    }

    /// Consumes `elements` while the result is sent.
    public StatementResult streamResult(Stream<? extends T> elements) {
        return wrapRows(elements.map(this::computeRow).iterator(), 0);
    }

    /// Holds no more than one of `elements` at a time, unless `filter` sorts them.
    StatementResult streamResult(Stream<? extends T> elements, long elementCount, RowFilter filter) {
        return wrapRows(selectRows(elements, filter), filter.isSorted() ? elementCount : 1);
    }

    public StatementResult createResult(Collection<? extends T> elements) {
        return wrapRows(elements.stream().map(this::computeRow).iterator(), elements.size());
    }

    public StatementResult createResult(Collection<? extends T> elements, RowFilter filter) {
        return wrapRows(selectRows(elements.stream(), filter), elements.size());
    }

    private Iterator<List<@Nullable Object>> selectRows(Stream<? extends T> elements, RowFilter filter) {
        List<String> columnNames = columns.stream().map(ResultColumn::name).toList();
        return filter.selectRows(columnNames, elements.map(this::computeRow)).iterator();
    }

    private StatementResult wrapRows(Iterator<List<@Nullable Object>> rows, long retainedRowCount) {
        return new StatementResult.Rows(
                getColumns(), rows, OptionalLong.empty(), BYTES_PER_VALUE * columns.size() * retainedRowCount);
    }
}
