package io.cinder.sql.planner;

import static io.cinder.sql.planner.PlanContext.createError;

import io.cinder.core.error.CinderException;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.NestedForms;
import io.cinder.sql.planner.BoundQuery.Field;
import io.cinder.sql.planner.BoundQuery.Item;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The names that an expression can use. A name that a scope lacks is sought in its `outer` one.
///
/// @param fields the columns that need no table name, in the order of `*`
/// @param aliases the select items, in the clauses that can name them
/// @param prefersColumn given a column ID, whether a name means that column although it is also an alias
/// @param calls null in the clauses that allow no aggregates or window functions
record Scope(
        @Nullable Scope outer,
        Map<String, BoundQuery> commonTables,
        List<Table> tables,
        List<Field> fields,
        List<Item> aliases,
        IntPredicate prefersColumn,
        @Nullable SelectCalls calls) {

    /// A database, a table and a column.
    private static final int MAX_COLUMN_NAME_LENGTH = 3;

    static final Scope EMPTY = new Scope(null, Map.of(), List.of(), List.of(), List.of(), _ -> true, null);

    /// @param name an alias, or the database and the name of a table; empty for a subquery without an alias
    record Table(List<String> name, List<Field> fields) {
        boolean matchesQualifier(List<String> qualifier) {
            int start = name.size() - qualifier.size();
            return start >= 0
                    && String.join("\0", name.subList(start, name.size()))
                            .equalsIgnoreCase(String.join("\0", qualifier));
        }
    }

    Scope nestCommonTable(String name, BoundQuery query) {
        return new Scope(this, Map.of(name, query), List.of(), List.of(), List.of(), _ -> true, null);
    }

    Scope nestTables(List<Table> innerTables, List<Field> innerFields) {
        return new Scope(this, Map.of(), innerTables, innerFields, List.of(), _ -> true, null);
    }

    Scope withAliases(List<Item> items, IntPredicate newPrefersColumn) {
        return new Scope(outer, commonTables, tables, fields, items, newPrefersColumn, calls);
    }

    Scope withCalls(SelectCalls newCalls) {
        return new Scope(outer, commonTables, tables, fields, aliases, prefersColumn, newCalls);
    }

    Optional<BoundQuery> findCommonTable(String name) {
        return streamScopes()
                .flatMap(scope -> Stream.ofNullable(scope.commonTables.get(name)))
                .findFirst();
    }

    /// Returns the calls of the query to which an aggregate of `columnIds` belongs. As in MySQL, that is the innermost
    /// query with one of these columns if it allows aggregates, and otherwise this query.
    Optional<SelectCalls> findAggregatingQuery(Set<Integer> columnIds) {
        return streamScopes()
                .filter(scope -> scope.streamAllFields().map(Field::columnId).anyMatch(columnIds::contains))
                .findFirst()
                .map(Scope::calls)
                .or(() -> Optional.ofNullable(calls));
    }

    /// @param name a column or an alias, after any qualifier and before any fields
    Scalar resolveName(List<String> name) {
        for (int length = Math.min(name.size(), MAX_COLUMN_NAME_LENGTH); length > 0; length--) {
            Optional<Scalar> column = findColumn(name.subList(0, length - 1), name.get(length - 1));
            if (column.isPresent()) {
                Scalar value = column.get();
                for (String field : name.subList(length, name.size())) {
                    value = Scalar.createCall(
                            NestedForms.FIELD, value, new Scalar.Literal(Expression.Constant.of(field)));
                }
                return value;
            }
        }
        throw createNameError(name);
    }

    private Optional<Scalar> findColumn(List<String> qualifier, String columnName) {
        return streamScopes()
                .flatMap(scope -> (qualifier.isEmpty()
                                ? scope.findValue(columnName)
                                : findField(scope.listTableFields(qualifier), columnName)
                                        .map(Field::getValue))
                        .stream())
                .findFirst();
    }

    private CinderException createNameError(List<String> name) {
        if (name.size() == 1) {
            return createError("Column '%s' not found in any table".formatted(name.getFirst()));
        }
        for (int length = Math.min(name.size(), MAX_COLUMN_NAME_LENGTH) - 1; length > 0; length--) {
            List<String> qualifier = name.subList(0, length);
            if (streamScopes()
                    .anyMatch(scope -> !scope.listTableFields(qualifier).isEmpty())) {
                return createError(
                        "Column '%s' not found in table '%s'".formatted(name.get(length), String.join(".", qualifier)));
            }
        }
        return createError("Table '%s' not found".formatted(String.join(".", name.subList(0, name.size() - 1))));
    }

    /// Returns the columns of `*`, or of `qualifier.*`.
    List<Field> expandStar(List<String> qualifier) {
        List<Field> starFields = qualifier.isEmpty()
                ? fields
                : streamScopes()
                        .map(scope -> scope.listTableFields(qualifier))
                        .filter(tableFields -> !tableFields.isEmpty())
                        .findFirst()
                        .orElse(List.of());
        if (starFields.isEmpty()) {
            throw createError(
                    qualifier.isEmpty()
                            ? "SELECT * requires a FROM clause"
                            : "Table '%s' not found".formatted(String.join(".", qualifier)));
        }
        return starFields.stream().filter(field -> !field.isHidden()).toList();
    }

    /// Returns the value of the select items with `name`.
    Optional<Scalar> findAlias(String name) {
        return getOnlyMatch(
                aliases.stream()
                        .filter(item -> item.name().equalsIgnoreCase(name))
                        .map(Item::value)
                        .distinct()
                        .toList(),
                name);
    }

    static Optional<Field> findField(List<Field> candidates, String name) {
        return getOnlyMatch(filterByName(candidates, name), name);
    }

    /// Also returns the columns that `USING` has merged.
    Stream<Field> streamAllFields() {
        return Stream.concat(fields.stream(), tables.stream().flatMap(table -> table.fields().stream()));
    }

    private Optional<Scalar> findValue(String name) {
        List<Field> columns = filterByName(fields, name);
        return columns.size() == 1 && prefersColumn.test(columns.getFirst().columnId())
                ? Optional.of(columns.getFirst().getValue())
                : findAlias(name).or(() -> getOnlyMatch(columns, name).map(Field::getValue));
    }

    private List<Field> listTableFields(List<String> qualifier) {
        return tables.stream()
                .filter(table -> table.matchesQualifier(qualifier))
                .flatMap(table -> table.fields().stream())
                .toList();
    }

    private Stream<Scope> streamScopes() {
        return Stream.iterate(this, scope -> scope.outer != null, scope -> scope.outer);
    }

    private static List<Field> filterByName(List<Field> candidates, String name) {
        return candidates.stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .toList();
    }

    private static <T> Optional<T> getOnlyMatch(List<T> matches, String name) {
        if (matches.size() > 1) {
            throw createError("Column '%s' is ambiguous".formatted(name));
        }
        return matches.stream().findFirst();
    }
}
