package io.cinder.simulation.workload;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.id.Label;
import io.cinder.format.InputDialect;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The rows of a key table, by applying its changes one after the other. It shares no code with storage.
///
/// The key is the day and the SKU of a row, and the sequence is its `rowIndex`.
final class KeyTableModel {
    record Change(Payload.Row row, boolean isDelete) {
        String formatCsv() {
            return "%d,%d,%s,%s,%d\n"
                    .formatted(row.payloadId(), row.rowIndex(), row.soldOn(), row.sku(), isDelete ? 1 : 0);
        }
    }

    /// The value columns that a load sets.
    enum Columns {
        ALL(Payload.COLUMN_NAMES),
        PAYLOAD_ID("payload_id,skipped,sold_on,sku"),
        ROW_INDEX("skipped,row_index,sold_on,sku");

        final String fieldNames;

        Columns(String fieldNames) {
            this.fieldNames = fieldNames;
        }
    }

    record Load(Label label, Columns columns, List<Change> changes) {
        String formatCsv(int startIndex, int endIndex) {
            return changes.subList(startIndex, endIndex).stream()
                    .map(Change::formatCsv)
                    .collect(Collectors.joining());
        }

        PushRequest createRequest(TableDescriptor table, String userName) {
            Map<String, String> options = Map.of(
                    "timeout",
                    "8",
                    "columns",
                    columns.fieldNames + ",__op",
                    "partial_columns",
                    String.valueOf(columns != Columns.ALL));
            return new PushRequest(
                    Workload.DATABASE,
                    table.getName(),
                    label,
                    userName,
                    PushOptions.parse(options, InputDialect.NATIVE));
        }
    }

    private KeyTableModel() {}

    /// @param loads those that are not reverted, in the order of their commits
    static Multiset<Payload.Row> computeRows(List<Load> loads, boolean hasSequence) {
        Map<String, Change> latest = new LinkedHashMap<>();
        for (Load load : loads) {
            boolean isRanked = hasSequence && load.columns() != Columns.PAYLOAD_ID;
            for (Change change : load.changes().stream()
                    .sorted(Comparator.comparingInt(
                            change -> isRanked ? change.row().rowIndex() : 0))
                    .toList()) {
                latest.compute(
                        change.row().soldOn() + " " + change.row().sku(),
                        (_, stored) -> stored != null
                                        && isRanked
                                        && change.row().rowIndex()
                                                < stored.row().rowIndex()
                                ? stored
                                : completeChange(change, load.columns(), stored, hasSequence));
            }
        }
        return latest.values().stream()
                .filter(change -> !change.isDelete())
                .map(Change::row)
                .collect(ImmutableMultiset.toImmutableMultiset());
    }

    /// A new row has 0 in an omitted column, but keeps the sequence value of a deletion.
    private static Change completeChange(Change change, Columns columns, @Nullable Change stored, boolean hasSequence) {
        Payload.Row row = change.row();
        long keptId = stored == null || stored.isDelete() ? 0 : stored.row().payloadId();
        int keptIndex = stored == null || (stored.isDelete() && !hasSequence)
                ? 0
                : stored.row().rowIndex();
        return new Change(
                new Payload.Row(
                        columns == Columns.ROW_INDEX ? keptId : row.payloadId(),
                        columns == Columns.PAYLOAD_ID ? keptIndex : row.rowIndex(),
                        row.soldOn(),
                        row.sku()),
                change.isDelete());
    }
}
