package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateView;
import io.cinder.protocol.ddl.DropDatabase;
import io.cinder.protocol.ddl.DropView;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.FinalizeUpgrade;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.ViewDescriptor;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewCommandsTest {
    /// Two such views exceed the limit of all views.
    private static final String LONG_QUERY = "SELECT 1" + " ".repeat(3 << 20);

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);

    @Test
    void reloadsReplacedAndDroppedViews() {
        Stream.of("first", "second", "third").forEach(name -> cluster.call(createView(name, "SELECT 1")));
        cluster.call(createView("FIRST", "SELECT 2"));
        cluster.call(new DropView(cluster.createRequestId(), "retail", "second", false));
        List<ViewDescriptor> views = cluster.readCatalog().views();
        cluster.group.electReloadedLeader();

        assertThat(cluster.readCatalog().views())
                .isEqualTo(views)
                .map(view -> view.definition().name() + ": " + view.definition().sql())
                .containsExactly("third: SELECT 1", "FIRST: SELECT 2");
    }

    @Test
    void releasesViewsOfDroppedDatabaseWhenItCanNoLongerBeRecovered() {
        cluster.call(createView("large", LONG_QUERY));
        replaceDatabase(/* force= */ true);
        cluster.call(createView("large", LONG_QUERY));
        replaceDatabase(/* force= */ false);
        cluster.assertRefused(createView("large", LONG_QUERY), ErrorCode.LIMIT_EXCEEDED);

        cluster.advanceSeconds(60);
        cluster.call(createView("large", LONG_QUERY));
        assertThat(cluster.readCatalog().views()).hasSize(1);
    }

    @Test
    void recordsColumnsOfNamedTablesFromLevel3() {
        var upgraded = new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_2);
        upgraded.serveMemberList(upgraded.group.getAddresses());
        List<String> columnNames = upgraded.createTable("sales", 1).getSchema().columns().stream()
                .map(Column::name)
                .toList();
        upgraded.createTable("sales-2", 1);
        upgraded.createTable("other", 1);
        upgraded.call(createView(upgraded, "earlier", "SELECT * FROM Sales-- all"));
        assertThat(upgraded.readCatalog().views().getFirst().definition().sources())
                .isEmpty();

        upgraded.call(new FinalizeUpgrade(FeatureLevel.LEVEL_3));
        upgraded.call(createView(upgraded, "later", "SELECT * FROM earlier, retail.`sales-2`"));
        upgraded.group.electReloadedLeader();

        List<ViewDescriptor> views = upgraded.readCatalog().views();
        assertThat(views.getFirst().definition().sources())
                .containsExactly(new ViewDefinition.Source("retail", "sales", columnNames));
        assertThat(views.getLast().definition().withDefaultDatabase("shop").sources())
                .map(source -> source.databaseName() + "." + source.name())
                .containsExactly("shop.earlier", "shop.sales", "shop.sales-2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT COUNT(*) FROM sales WHERE (1 = 1)     | false
            SELECT 1 FROM (SELECT s.* FROM sales s) t    | true
            SELECT 1 FROM sales NATURAL JOIN other       | true
            SELECT 1 FROM retail.sales AS s (a, b)       | true
            SELECT 1 FROM sales on$x (a, b)              | true
            SELECT 1 FROM sales x€ (a, b)                | true
            SELECT 1 FROM `sales` `all sales` (a, b)     | true
            """)
    void recordsUnnamedColumnsOnlyIfTheQueryCanUseThem(String sql, boolean recordsAll) {
        int columnCount = cluster.createTable("sales", 1).getSchema().columns().size();

        cluster.call(createView("report", sql));

        assertThat(cluster.readCatalog()
                        .views()
                        .getFirst()
                        .definition()
                        .sources()
                        .getFirst()
                        .columnNames())
                .hasSize(recordsAll ? columnCount : 0);
    }

    @Test
    void recordsColumnsOfTableThatWasAbsentAtTheUpgradeBeforeTheyChange() {
        var upgraded = new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_2);
        upgraded.serveMemberList(upgraded.group.getAddresses());
        upgraded.call(createView(upgraded, "earlier", "SELECT * FROM sales, stores"));
        upgraded.call(new FinalizeUpgrade(FeatureLevel.LEVEL_3));
        TableDescriptor table = upgraded.createTable("sales", 1);
        upgraded.createTable("stores", 1);
        upgraded.createTable("other", 1);

        for (String name : List.of("first_added", "second_added")) {
            var addition = new AlterColumns.Add(new Column(0, name, DataType.STRING, true), null);
            upgraded.call(new AlterColumns(upgraded.createRequestId(), table.id(), List.of(addition)));
        }
        upgraded.call(new RenameTable(upgraded.createRequestId(), "retail", "other", "stores", /* swaps= */ true));
        upgraded.group.electReloadedLeader();

        List<String> columnNames =
                table.getSchema().columns().stream().map(Column::name).toList();
        assertThat(upgraded.readCatalog().views().getFirst().definition().sources())
                .containsExactly(
                        new ViewDefinition.Source("retail", "sales", columnNames),
                        new ViewDefinition.Source("retail", "stores", columnNames));
    }

    private void replaceDatabase(boolean force) {
        cluster.call(new DropDatabase(cluster.createRequestId(), "retail", false, force));
        cluster.call(new CreateDatabase(cluster.createRequestId(), "retail", false));
    }

    private CreateView createView(String name, String sql) {
        return createView(cluster, name, sql);
    }

    private static CreateView createView(CoordinatorFixture target, String name, String sql) {
        return new CreateView(
                target.createRequestId(),
                "retail",
                new ViewDefinition(name, "root", "retail", sql, List.of(), ""),
                true,
                false);
    }
}
