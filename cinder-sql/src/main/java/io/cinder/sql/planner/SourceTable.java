package io.cinder.sql.planner;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.util.List;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.Wrapper;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/// A table that a query can name. `*` omits its columns with a negative ID.
///
/// @param asOfIndex the index of the query's [AsOfClause] that selects the snapshot; null for the current one
public record SourceTable(
        String databaseName,
        String name,
        List<Column> columns,
        @Nullable Integer asOfIndex) {
    public SourceTable(String databaseName, String name, List<Column> columns) {
        this(databaseName, name, columns, null);
    }

    public static SourceTable of(TableScan scan) {
        return of(scan.getTable());
    }

    static SourceTable of(Wrapper table) {
        return table.unwrapOrThrow(CalciteTable.class).source;
    }

    boolean hasHiddenColumn(String columnName) {
        return columns.stream()
                .anyMatch(column -> column.id() < 0 && column.name().equals(columnName));
    }

    public String getQualifiedName() {
        return databaseName + "." + getCalciteName();
    }

    String getCalciteName() {
        return asOfIndex == null ? name : AsOfClause.addSuffix(name, asOfIndex);
    }

    AbstractTable createCalciteTable() {
        return new CalciteTable(this);
    }

    private static final class CalciteTable extends AbstractTable {
        private final SourceTable source;

        CalciteTable(SourceTable source) {
            this.source = source;
        }

        @Override
        public RelDataType getRowType(RelDataTypeFactory factory) {
            RelDataTypeFactory.Builder fields = factory.builder();
            for (Column column : source.columns()) {
                fields.add(
                                column.name(),
                                column.type().equals(DataType.BOOLEAN) ? SqlTypeName.BOOLEAN : SqlTypeName.ANY)
                        .nullable(column.nullable());
            }
            return fields.build();
        }
    }
}
