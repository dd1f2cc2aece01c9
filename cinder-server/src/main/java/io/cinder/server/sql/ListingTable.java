package io.cinder.server.sql;

import io.cinder.query.QuerySession;
import io.cinder.query.ResultColumn;
import io.cinder.query.SystemTable;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A table of `information_schema` that has one row per element of a stream.
///
/// @param lister gets the arguments of [#readRows]
public record ListingTable<T>(
        String name, ResultTable<T> definition, BiFunction<QuerySession, Map<String, Object>, Stream<T>> lister)
        implements SystemTable {
    @Override
    public String getDatabaseName() {
        return InformationSchema.NAME;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public List<ResultColumn> getColumns() {
        return definition.getColumns();
    }

    @Override
    public Iterator<List<@Nullable Object>> readRows(QuerySession session, Map<String, Object> equalityFilters) {
        return lister.apply(session, equalityFilters)
                .map(definition.withTimeZone(session.timeZone())::viewRow)
                .iterator();
    }
}
