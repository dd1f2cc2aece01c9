package io.cinder.coordinator.standby;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.label.LabelBackups;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.backup.BackupLabel;
import java.util.List;

/// The label pages of each standby's last round, on disk only. Confined to the event loop.
///
/// A round can have any number, so they are applied or discarded after its end, one at a time.
final class StagedLabels {
    private record Page(List<BackupLabel> labels) {}

    /// The pages from `startIndex` up to but excluding `endIndex` may exist.
    private record Pages(DatabaseId databaseId, int startIndex, int endIndex, boolean isCommitted) {}

    private final LabelBackups labels;
    private final FollowedTables tables;
    private final StoredMap<Page> storedPages;
    private final StoredMap<Pages> storedRanges;

    StagedLabels(StandbyContext context, FollowedTables tables) {
        this.labels = context.labels().getBackups();
        this.tables = tables;
        storedPages = context.store().openMap(RecordType.STAGED_LABEL_PAGE, Page.class);
        storedRanges = context.store().openMap(RecordType.STAGED_LABEL_RANGE, Pages.class);
    }

    boolean hasPages(DatabaseId databaseId) {
        return storedRanges.findValue(databaseId.value()).isPresent();
    }

    void addPage(DatabaseId databaseId, int pageIndex, List<BackupLabel> page) {
        int endIndex =
                storedRanges.findValue(databaseId.value()).map(Pages::endIndex).orElse(0);
        storedPages.putValue(createKey(databaseId, pageIndex), new Page(page));
        storedRanges.putValue(databaseId.value(), new Pages(databaseId, 0, Math.max(endIndex, pageIndex + 1), false));
    }

    void markCommitted(DatabaseId databaseId) {
        storedRanges
                .findValue(databaseId.value())
                .ifPresent(pages ->
                        storedRanges.putValue(databaseId.value(), new Pages(databaseId, 0, pages.endIndex(), true)));
    }

    /// Applies the next page if its round has committed, and deletes it. The round has ended.
    void drainPage(DatabaseId databaseId) {
        storedRanges.findValue(databaseId.value()).ifPresent(pages -> {
            byte[] key = createKey(databaseId, pages.startIndex());
            if (pages.isCommitted()) {
                for (BackupLabel label :
                        storedPages.findValue(key).orElseThrow().labels()) {
                    tables.findTable(databaseId, label.tableId(), /* isHidden= */ false)
                            .ifPresent(table -> labels.restoreLabel(table.id(), label));
                }
            }
            storedPages.deleteValue(key);
            if (pages.startIndex() + 1 == pages.endIndex()) {
                storedRanges.deleteValue(databaseId.value());
            } else {
                storedRanges.putValue(
                        databaseId.value(),
                        new Pages(databaseId, pages.startIndex() + 1, pages.endIndex(), pages.isCommitted()));
            }
        });
    }

    private static byte[] createKey(DatabaseId databaseId, int pageIndex) {
        return Bytes.concat(Longs.toByteArray(databaseId.value()), Ints.toByteArray(pageIndex));
    }
}
