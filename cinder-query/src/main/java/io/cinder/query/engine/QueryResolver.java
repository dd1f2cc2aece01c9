package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.ViewDescriptor;
import io.cinder.query.QuerySession;
import io.cinder.query.StatementSnapshot;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.view.ViewRewriter;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.planner.AddedSyntax;
import io.cinder.sql.planner.ExpandedView;
import io.cinder.sql.planner.LogicalPlan;
import io.cinder.sql.planner.ParsedQuery;
import io.cinder.sql.planner.PlanningBudget;
import io.cinder.sql.planner.QueryEnvironment;
import io.cinder.sql.planner.QueryParser;
import io.cinder.sql.planner.SessionValues;
import io.cinder.sql.planner.SourceTable;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Parses and plans one query, and takes a snapshot whose tables and views are those of the plan. Its methods block.
record QueryResolver(
        MetadataClient metadata,
        SystemTableRegistry systemTables,
        PlanCache plans,
        AsOfResolver asOfResolver,
        QuerySession session,
        QueryDeadline deadline) {
    /// @param tables the stored tables by qualified name, with their materialized views
    /// @param readsSession whether a constant is a system variable, or a function such as `USER()`
    record ResolvedQuery(
            ParsedQuery query,
            LogicalPlan plan,
            Catalog catalog,
            long snapshotIndex,
            Map<String, TableSnapshot> tables,
            boolean readsSession) {}

    /// @param names the tables and views outside the system databases that the query and its views name
    private record CatalogPlan(
            Catalog catalog, ParsedQuery query, LogicalPlan plan, Set<TableName> names, boolean readsSession) {
        /// @param newest has the same tables and views for this query
        ResolvedQuery resolve(Catalog newest, long snapshotIndex, Map<String, TableSnapshot> tables) {
            return new ResolvedQuery(query, plan, newest, snapshotIndex, tables, readsSession);
        }
    }

    /// Records whether the parser has read a value of the session.
    private static final class TrackedValues implements SessionValues {
        private final SessionValues values;
        private boolean wasRead;

        TrackedValues(SessionValues values) {
            this.values = values;
        }

        @Override
        public Constant getVariable(String name) {
            wasRead = true;
            return values.getVariable(name);
        }

        @Override
        public Optional<Constant> findFunctionResult(String name) {
            Optional<Constant> result = values.findFunctionResult(name);
            wasRead |= result.isPresent();
            return result;
        }
    }

    private record TableName(String databaseName, String name) {}

    /// Plans with the cached catalog, and starts again if the snapshot shows that a table or a view has changed.
    ResolvedQuery resolveQuery(String sql, List<? extends @Nullable Object> parameters, MemoryAccount memory) {
        var tokens = new TokenCursor(sql);
        StatementSnapshot shared = requireNonNullElseGet(session.statementSnapshot(), StatementSnapshot::new);
        while (true) {
            CatalogPlan planned = planWithNewestCatalog(tokens, parameters, memory);
            if (planned.names().isEmpty()) {
                return planned.resolve(planned.catalog(), 0, Map.of());
            }
            List<SourceTable> tables = planned.plan().tables().stream()
                    .filter(table -> !systemTables.containsTable(table))
                    .toList();
            List<TableId> tableIds = tables.stream()
                    .map(table -> planned.catalog()
                            .getTable(table.databaseName(), table.name())
                            .id())
                    .toList();
            List<TableId> storedTableIds = tableIds.stream()
                    .flatMap(id -> planned.catalog().findTable(id).orElseThrow().listStoredTableIds().stream())
                    .toList();
            ClusterSnapshot snapshot = shared.getSnapshot(storedTableIds, this::takeSnapshot);
            if (findObjects(planned.catalog(), planned.names())
                    .equals(findObjects(snapshot.catalog(), planned.names()))) {
                Map<String, TableSnapshot> snapshots = new HashMap<>();
                for (int index = 0; index < tables.size(); index++) {
                    TableSnapshot current = requireNonNull(snapshot.tables().get(tableIds.get(index)));
                    snapshots.put(
                            tables.get(index).getQualifiedName(),
                            selectSnapshot(tables.get(index), current, planned.query()));
                    for (MaterializedView view : current.descriptor().materializedViews()) {
                        snapshots.put(
                                ViewRewriter.getSnapshotName(tables.get(index).getQualifiedName(), view),
                                requireNonNull(snapshot.tables().get(view.id())));
                    }
                }
                return planned.resolve(snapshot.catalog(), snapshot.logIndex(), snapshots);
            }
            shared.discardSnapshot();
        }
    }

    private CatalogPlan planWithNewestCatalog(
            TokenCursor tokens, List<? extends @Nullable Object> parameters, MemoryAccount memory) {
        Set<TableName> names = new LinkedHashSet<>();
        Catalog catalog = metadata.getCachedCatalog();
        try {
            return planQuery(tokens, parameters, catalog, memory, names);
        } catch (CinderException failure) {
            // An unknown name may be newer than the cached catalog.
            Catalog current = names.isEmpty() || failure.getCode() == ErrorCode.SYNTAX_ERROR
                    ? catalog
                    : takeSnapshot(List.of()).catalog();
            if (current.version() == catalog.version()) {
                throw failure;
            }
            return planQuery(tokens, parameters, current, memory, new LinkedHashSet<>());
        }
    }

    /// @param names gets each name as it is authorized
    private CatalogPlan planQuery(
            TokenCursor tokens,
            List<? extends @Nullable Object> parameters,
            Catalog catalog,
            MemoryAccount memory,
            Set<TableName> names) {
        var resolveTable = new QueryEnvironment.TableResolver() {
            @Override
            public Optional<ViewDefinition> resolveTable(
                    String databaseName, String name, @Nullable ViewDefinition enclosingView) {
                boolean isSystemTable = systemTables.containsDatabase(databaseName);
                if (!isSystemTable || enclosingView != null) {
                    session.accessCheck().checkSelect(databaseName, name, enclosingView);
                }
                if (isSystemTable) {
                    return Optional.empty();
                }
                names.add(new TableName(databaseName, name));
                return catalog.findView(databaseName, name).map(ViewDescriptor::definition);
            }

            @Override
            public boolean isRestricted(String databaseName, String name, ViewDefinition enclosingView) {
                return session.accessCheck().isRestricted(databaseName, name, enclosingView);
            }
        };
        // This releases the reservation of an earlier attempt.
        memory.setSizeBytes(0);
        var budget = new PlanningBudget(tokens, deadline::checkActive, memory::addBytes);
        var values = new TrackedValues(session.values());
        ParsedQuery query = QueryParser.parseStatement(
                tokens, new QueryEnvironment(session.database(), resolveTable, values, parameters), budget);
        // The counts of tablets and rows include those that a view excludes.
        if (query.mode() != ParsedQuery.Mode.EXECUTE && query.views().stream().anyMatch(ExpandedView::isRestricted)) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: EXPLAIN of a view needs the SELECT privilege on its tables");
        }
        if (!Feature.ADDED_SYNTAX.isEnabled(catalog.featureLevel())) {
            // The cached catalog can be from before the upgrade was finalized.
            AddedSyntax.findName(query, budget)
                    .ifPresent(name -> Feature.ADDED_SYNTAX.checkEnabled(
                            takeSnapshot(List.of()).catalog().featureLevel(), name));
        }
        LogicalPlan plan = plans.getPlan(query, session.database(), catalog, budget);
        authorizeOtherTables(plan, names);
        return new CatalogPlan(catalog, query, plan, names, values.wasRead);
    }

    /// The planner resolves the names again. Access must not depend on that.
    private void authorizeOtherTables(LogicalPlan plan, Set<TableName> names) {
        for (SourceTable table : plan.tables()) {
            if (!systemTables.containsTable(table)
                    && names.stream()
                            .noneMatch(name -> name.databaseName().equalsIgnoreCase(table.databaseName())
                                    && name.name().equalsIgnoreCase(table.name()))) {
                session.accessCheck().checkSelect(table.databaseName(), table.name(), null);
                names.add(new TableName(table.databaseName(), table.name()));
            }
        }
    }

    /// Returns the table and the view of each name, with null for those that do not exist.
    private static List<@Nullable Object> findObjects(Catalog catalog, Set<TableName> names) {
        List<@Nullable Object> objects = new ArrayList<>();
        for (TableName name : names) {
            objects.add(catalog.findTable(name.databaseName(), name.name()).orElse(null));
            objects.add(catalog.findView(name.databaseName(), name.name()).orElse(null));
        }
        return objects;
    }

    private TableSnapshot selectSnapshot(SourceTable table, TableSnapshot current, ParsedQuery query) {
        Integer asOfIndex = table.asOfIndex();
        return asOfIndex == null
                ? current
                : asOfResolver.readSnapshot(current, query.asOfClauses().get(asOfIndex), session.timeZone(), deadline);
    }

    private ClusterSnapshot takeSnapshot(List<TableId> tableIds) {
        return deadline.awaitResult(metadata.takeSnapshot(tableIds, deadline.checkActive()));
    }
}
