package io.cinder.simulation.workload;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.id.Label;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

    record Load(Label label, List<Change> changes) {}

    private KeyTableModel() {}

    /// @param loads those that are not reverted, in the order of their commits
    static Multiset<Payload.Row> computeRows(List<Load> loads, boolean hasSequence) {
        Map<String, Change> latest = new LinkedHashMap<>();
        for (Load load : loads) {
            for (Change change : load.changes()) {
                latest.merge(
                        change.row().soldOn() + " " + change.row().sku(),
                        change,
                        (stored, added) -> hasSequence
                                        && added.row().rowIndex() < stored.row().rowIndex()
                                ? stored
                                : added);
            }
        }
        return latest.values().stream()
                .filter(change -> !change.isDelete())
                .map(Change::row)
                .collect(ImmutableMultiset.toImmutableMultiset());
    }
}
