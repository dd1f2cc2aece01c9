package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.planner.AsOfClause;
import io.cinder.sql.planner.LogicalPlan;
import io.cinder.sql.planner.LogicalPlanner;
import io.cinder.sql.planner.ParsedQuery;
import io.cinder.sql.planner.PlanningBudget;
import io.cinder.sql.planner.SourceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Logical plans by [ParsedQuery#planKey]. They hold no literals, partitions or tablets. Thread-safe.
final class PlanCache {
    /// About two thousand dashboard queries. A plan weighs its characters and its nodes. Its size in bytes is not
    /// known, so plans are softly referenced, and a small heap holds fewer.
    private static final long MAX_TOTAL_WEIGHT = 1 << 19;

    private record Key(String text, @Nullable String database, long catalogVersion) {}

    private final SystemTableRegistry systemTables;
    private final Cache<Key, LogicalPlan> plans = CacheBuilder.newBuilder()
            .softValues()
            .maximumWeight(MAX_TOTAL_WEIGHT)
            .<Key, LogicalPlan>weigher((key, plan) -> Math.toIntExact(key.text().length() + plan.nodeCount()))
            .build();

    PlanCache(SystemTableRegistry systemTables) {
        this.systemTables = systemTables;
    }

    LogicalPlan getPlan(ParsedQuery query, @Nullable String database, Catalog catalog, PlanningBudget budget) {
        var key = new Key(query.planKey(), database, catalog.version());
        LogicalPlan plan = plans.getIfPresent(key);
        if (plan == null) {
            plan = LogicalPlanner.planQuery(query, listTables(query, catalog), budget);
            plans.put(key, plan);
        }
        budget.ensureNodeCount(plan.nodeCount());
        return plan;
    }

    /// A table has the transaction column only in a query that names it.
    private List<SourceTable> listTables(ParsedQuery query, Catalog catalog) {
        List<Column> hiddenColumns =
                query.namesTransactionColumn() ? List.of(PlanNode.TabletScan.TRANSACTION_COLUMN) : List.of();
        Map<DatabaseId, String> databaseNames = catalog.databases().stream()
                .collect(Collectors.toMap(DatabaseDescriptor::id, DatabaseDescriptor::name));
        List<SourceTable> tables = new ArrayList<>(systemTables.listTables());
        for (TableDescriptor table : catalog.tables()) {
            String databaseName = requireNonNull(databaseNames.get(table.databaseId()));
            List<Column> columns = Stream.concat(table.getSchema().getVisibleColumns().stream(), hiddenColumns.stream())
                    .toList();
            tables.add(new SourceTable(databaseName, table.getName(), columns));
            for (AsOfClause clause : query.asOfClauses()) {
                if (clause.tableName().equalsIgnoreCase(table.getName())) {
                    tables.add(new SourceTable(databaseName, table.getName(), columns, clause.index()));
                }
            }
        }
        return tables;
    }
}
