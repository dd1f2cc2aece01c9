package io.cinder.query.view;

import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.plan.PartitionKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// The decisions of a [ViewRewriter] that another query must repeat before it reuses a plan. Immutable.
public final class ViewScanTemplate {
    private final BoundView view;
    private final List<Column> baseColumns;
    private final boolean hasNegativeRows;

    ViewScanTemplate(BoundView view, List<Column> baseColumns, boolean hasNegativeRows) {
        this.view = view;
        this.baseColumns = baseColumns;
        this.hasNegativeRows = hasNegativeRows;
    }

    public MaterializedView getView() {
        return view.view();
    }

    /// Returns whether the view has only rows that pass `condition`, which refers to all columns of the table.
    public boolean hasCondition(Expression condition) {
        return view.plan().conditions().contains(BoundView.bindColumns(condition, baseColumns));
    }

    /// Returns `condition` over all columns of the view, or null unless its keys determine that.
    public @Nullable Expression resolveCondition(Expression condition) {
        List<Column> columns = view.view().schema().columns();
        try {
            return new ViewColumns(
                            view,
                            baseColumns,
                            index -> new Expression.Reference(
                                    index, columns.get(index).type()),
                            new TreeSet<>())
                    .resolveKeys(BoundView.bindColumns(condition, baseColumns));
        } catch (ViewMismatchException _) {
            return null;
        }
    }

    /// Returns the part of the view that stands for the rows of `baseScan`, or null if those need another plan.
    public @Nullable TableSnapshot findCoveredRows(
            TableSnapshot base, TableSnapshot viewTable, PlanNode.TabletScan baseScan) {
        CoveredRows rows = CoveredRows.divideRows(base, viewTable, PartitionKeys.selectPartitions(base, baseScan));
        return rows.hasRemainder() || rows.hasNegativeRows() != hasNegativeRows ? null : rows.viewPart();
    }
}
