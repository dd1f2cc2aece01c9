package io.cinder.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.core.schema.ViewDefinition.Source;
import io.cinder.core.schema.ViewDefinition.ViewColumn;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.ViewDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Finds the [ViewDefinition#sources] of a view in one catalog.
///
/// Coordinators parse no SQL, so they take each table and view whose name occurs in the text. A source that the query
/// does not read has no effect.
final class ViewSources {
    /// A hyphen belongs to a quoted name, but ends another.
    private static final List<Pattern> NAME_PATTERNS =
            List.of(Pattern.compile("[\\p{L}\\p{N}_$]+"), Pattern.compile("[\\p{L}\\p{N}_$-]+"));

    private static final Pattern WORD = NAME_PATTERNS.getFirst();
    private static final Pattern ROW_COUNT_ARGUMENT = Pattern.compile("\\(\\s*+\\*\\s*+\\)");

    /// Text with which a query may use columns that it does not name: `*`, `NATURAL`, and a column list after a quoted
    /// alias or `AS OF`. A comment could hide a column list, and so could `$` or a non-ASCII character.
    private static final Pattern IMPLICIT_USE =
            Pattern.compile("(?i)\\*|--|#|\\bNATURAL\\b|\\bOF\\b|[`'\"]\\s*+\\(|[$\\P{ASCII}]");

    /// Captures the word before an alias with a column list.
    private static final Pattern COLUMN_LIST = Pattern.compile(
            "(?i)(?<![\\p{L}\\p{N}_$])(?=([\\p{L}\\p{N}_$]++)`?\\s*+(?:AS\\s++)?(?!WHERE\\b|USING\\b|ON\\b|JOIN\\b)[\\p{L}\\p{N}_$]++\\s*+\\()");

    private final ListMultimap<String, Source> sourcesByName = MultimapBuilder.treeKeys(String.CASE_INSENSITIVE_ORDER)
            .arrayListValues()
            .build();

    ViewSources(Catalog catalog) {
        this(catalog, catalog.tables(), catalog.views());
    }

    /// Finds only `tables` and `views`.
    ViewSources(Catalog catalog, List<TableDescriptor> tables, List<ViewDescriptor> views) {
        Map<DatabaseId, String> databaseNames = catalog.databases().stream()
                .collect(Collectors.toMap(DatabaseDescriptor::id, DatabaseDescriptor::name));
        for (TableDescriptor table : tables) {
            addSource(
                    requireNonNull(databaseNames.get(table.databaseId())),
                    table.getName(),
                    table.getSchema().getVisibleColumns().stream().map(Column::name));
        }
        for (ViewDescriptor view : views) {
            addSource(
                    requireNonNull(databaseNames.get(view.databaseId())),
                    view.definition().name(),
                    view.definition().columns().stream().map(ViewColumn::name));
        }
    }

    ViewDefinition addMissingSources(ViewDefinition view) {
        Stream<Source> missing = recordSources(view).sources().stream()
                .filter(source ->
                        view.findSource(source.databaseName(), source.name()).isEmpty());
        return view.withSources(Stream.concat(view.sources().stream(), missing).toList());
    }

    ViewDefinition recordSources(ViewDefinition view) {
        Set<String> names = NAME_PATTERNS.stream()
                .flatMap(pattern -> pattern.matcher(view.sql()).results())
                .map(MatchResult::group)
                .collect(Collectors.toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
        String text = ROW_COUNT_ARGUMENT.matcher(view.sql()).replaceAll("()");
        boolean usesUnnamedColumns = IMPLICIT_USE.matcher(text).find();
        Set<String> renamedTables = COLUMN_LIST
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
        return view.withSources(names.stream()
                .flatMap(name -> sourcesByName.get(name).stream())
                .filter(source -> source.databaseName().equalsIgnoreCase(view.defaultDatabase())
                        || names.contains(source.databaseName()))
                .map(source -> usesUnnamedColumns
                                || renamedTables.contains(source.name())
                                || !WORD.matcher(source.name()).matches()
                        ? source
                        : selectNamedColumns(source, names))
                .toList());
    }

    /// Keeps many small views of a wide table small.
    private static Source selectNamedColumns(Source source, Set<String> names) {
        return new Source(
                source.databaseName(),
                source.name(),
                source.columnNames().stream()
                        .filter(name ->
                                names.contains(name) || !WORD.matcher(name).matches())
                        .toList());
    }

    private void addSource(String databaseName, String name, Stream<String> columnNames) {
        sourcesByName.put(name, new Source(databaseName, name, columnNames.toList()));
    }
}
