package io.cinder.core.schema;

import java.util.List;
import java.util.Optional;

/// A named query.
///
/// @param definer the user whose privileges apply to the tables of `sql`
/// @param defaultDatabase the database of the unqualified table names in `sql`
/// @param sources the columns that `sql` can see; coordinators record them from feature level 3
/// @param definerCreationIndex tells the definer from a later user of that name; 0 if it precedes feature level 3
public record ViewDefinition(
        String name,
        String definer,
        String defaultDatabase,
        String sql,
        List<ViewColumn> columns,
        String comment,
        List<Source> sources,
        long definerCreationIndex) {
    /// A table or a view with the columns that it had when the view was created. Later ones would change the meaning
    /// of `*`, of a `NATURAL` join and of unqualified names. Columns that the query cannot use may be omitted.
    public record Source(String databaseName, String name, List<String> columnNames) {}

    /// @param sourceName its name in the result of the query
    /// @param type the type when the view was created
    public record ViewColumn(String name, String sourceName, DataType type, boolean nullable) {}

    public ViewDefinition(
            String name, String definer, String defaultDatabase, String sql, List<ViewColumn> columns, String comment) {
        this(name, definer, defaultDatabase, sql, columns, comment, List.of(), 0);
    }

    public Optional<Source> findSource(String databaseName, String sourceName) {
        return sources.stream()
                .filter(source -> source.databaseName().equalsIgnoreCase(databaseName)
                        && source.name().equalsIgnoreCase(sourceName))
                .findFirst();
    }

    public ViewDefinition withSources(List<Source> newSources) {
        return new ViewDefinition(
                name, definer, defaultDatabase, sql, columns, comment, newSources, definerCreationIndex);
    }

    public ViewDefinition withDefinerCreationIndex(long logIndex) {
        return new ViewDefinition(name, definer, defaultDatabase, sql, columns, comment, sources, logIndex);
    }

    /// For a default database that is renamed.
    public ViewDefinition withDefaultDatabase(String databaseName) {
        List<Source> renamed = sources.stream()
                .filter(source -> source.databaseName().equalsIgnoreCase(defaultDatabase)
                        || !source.databaseName().equalsIgnoreCase(databaseName))
                .map(source -> source.databaseName().equalsIgnoreCase(defaultDatabase)
                        ? new Source(databaseName, source.name(), source.columnNames())
                        : source)
                .toList();
        return new ViewDefinition(name, definer, databaseName, sql, columns, comment, renamed, definerCreationIndex);
    }
}
