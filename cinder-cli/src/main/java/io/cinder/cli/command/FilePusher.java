package io.cinder.cli.command;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientException;
import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.client.TableLabels;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.load.push.PushOptions;
import io.cinder.protocol.membership.FeatureLevel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Pushes files into one table, and refuses a file that repeats the rows of a loaded one. Thread-safe.
///
/// All state is in the cluster's labels. A file commits them in this order, and may be interrupted after any:
///
/// 1. Its source label, without rows. It distinguishes a rerun from a copy at another path.
/// 2. The label of its longest prefix, with the rows. A copy or an extension of the file has that prefix too.
/// 3. Its *markers*, without rows: the labels of its path, its last lines and its runs. They reveal later edits.
///    From feature level 3, they commit atomically with step 2, which fails if another file has taken one.
///
/// Labels hash the table's name but stay with the table, so they are looked up under its former names too. At feature
/// level 1, the rows take the label of release 0.1.0, which a rerun after a rollback uses, and the prefix is a marker.
/// All pushes of a file go to the table that its lookups have read, whatever its name is by then.
final class FilePusher {
    private static final int LABELS_PER_LOOKUP = 1_000;
    private static final int MARKER_PARALLELISM = 4;
    private static final String TABLE_ID_HEADER = "cinder-table-id";

    private record TableLabel(@Nullable Long tableId, String label) {}

    private final CinderClient client;
    private final String database;
    private final String table;
    private final boolean allowsReplacedFiles;
    private final Consumer<Path> onWait;

    /// Those of the files in progress. Files that share one may repeat each other, and must not pass their checks
    /// concurrently. Guarded by itself.
    private final Set<String> lockedLabels = new HashSet<>();

    /// The cluster has only the longest prefix of a file, which does not reveal a shorter copy.
    private final Set<TableLabel> pushedPrefixLabels = ConcurrentHashMap.newKeySet();

    /// Of the files without filtered rows. A file of one row may get its lock after a prepended copy.
    private final Set<TableLabel> pushedLastRecords = ConcurrentHashMap.newKeySet();

    /// @param onWait gets each file that has to wait for another command
    FilePusher(CinderClient client, String database, String table, boolean allowsReplacedFiles, Consumer<Path> onWait) {
        this.client = client;
        this.database = database;
        this.table = table;
        this.allowsReplacedFiles = allowsReplacedFiles;
        this.onWait = onWait;
    }

    PushResult pushWithLabel(Path path, Map<String, String> options, String label) throws IOException {
        return client.pushBatch(Push.ofFile(database, table, label, path).withOptions(options));
    }

    PushResult pushWithDerivedLabels(Path path, Map<String, String> options) throws IOException {
        LineHasher.Hashes hashes = LineHasher.hashFile(path, InputOptions.parse(options, InputDialect.NATIVE));
        Optional<PushResult> result;
        do {
            result = pushToCurrentTable(path, options, hashes);
        } while (result.isEmpty());
        return result.get();
    }

    /// Returns empty, and loads no rows, if the lookups are outdated: the name has passed to another table during them,
    /// or another command has committed a marker since.
    private Optional<PushResult> pushToCurrentTable(Path path, Map<String, String> options, LineHasher.Hashes hashes)
            throws IOException {
        TableLabels names = readLabels(List.of());
        Long tableId = names.tableId();
        List<FileLabels> labelsByName = new ArrayList<>();
        for (String name : Iterables.concat(List.of(table), names.formerNames())) {
            labelsByName.add(FileLabels.deriveLabels(new LoadFile(path), name, hashes));
        }
        // Reveals the file after a rename that the cluster has not recorded, as before feature level 3.
        List<String> contentLabels = LoadFile.deriveRunLabels(
                hashes.prefixes().reversed().stream().limit(1).toList());
        List<String> runLabels = LoadFile.deriveRunLabels(hashes.runs().checked());
        List<String> checkedLabels = Streams.concat(
                        labelsByName.stream().flatMap(FileLabels::streamLabels),
                        contentLabels.stream(),
                        runLabels.stream())
                .distinct()
                .toList();
        // Locked exclusively only by a file of one row, because unrelated files often end with one equal row.
        List<String> lastRecordLabels =
                LoadFile.deriveRunLabels(List.of(hashes.runs().lastRecord()));
        FileLabels current = labelsByName.getFirst();
        Set<String> markers =
                new LinkedHashSet<>(LoadFile.deriveRunLabels(hashes.runs().marked()));
        markers.add(current.pathLabel());
        if (hashes.mainSuffixIndex() >= 0) {
            markers.add(current.suffixLabels().get(hashes.mainSuffixIndex()));
        }
        if (names.featureLevel() < FeatureLevel.LEVEL_3) {
            markers.addAll(contentLabels);
        }
        boolean hasOneRecord = hashes.runs().recordCount() == 1;
        Set<String> writtenLabels = Sets.newHashSet(current.rowsLabel(), current.legacyLabel());
        writtenLabels.addAll(markers);
        if (hasOneRecord) {
            writtenLabels.addAll(lastRecordLabels);
        }
        Iterable<String> allLabels = Iterables.concat(checkedLabels, lastRecordLabels);
        var lastRecord = new TableLabel(tableId, lastRecordLabels.getFirst());
        lockLabels(checkedLabels);
        try (var processLocks = new ProcessLocks(
                (names.clusterId() + "/" + database + "." + table).toLowerCase(Locale.ROOT),
                () -> onWait.accept(path))) {
            processLocks.lockLabels(current.rowsLabel(), allLabels, writtenLabels);
            Set<String> committed = new HashSet<>();
            for (List<String> labels : Iterables.partition(allLabels, LABELS_PER_LOOKUP)) {
                TableLabels found = readLabels(labels);
                if (tableId != null && found.tableId() != null && !tableId.equals(found.tableId())) {
                    return Optional.empty();
                }
                committed.addAll(found.committedLabels());
            }
            if (!committed.isEmpty() && findEarlierLoad(labelsByName, committed).isEmpty()) {
                // Lookups are no snapshot: another machine may have committed this same file during them.
                committed.addAll(findCommittedLabels(
                        tableId, List.of(current.rowsLabel(), current.legacyLabel(), current.sourceLabel())));
            }
            // A file without records repeats no other, and rows may be appended to it.
            boolean isEmpty = current.prefixLabels().isEmpty() && runLabels.isEmpty();
            String rowsLabel = findEarlierLoad(labelsByName, committed).orElse(null);
            if (rowsLabel == null) {
                if (!isEmpty) {
                    checkFileIsNew(
                            tableId,
                            labelsByName,
                            Iterables.concat(contentLabels, runLabels, lastRecordLabels),
                            committed);
                }
                if (hasOneRecord && pushedLastRecords.contains(lastRecord)) {
                    throw createConflict("Its only row is the last of the rows of a loaded file");
                }
                rowsLabel = names.featureLevel() < FeatureLevel.LEVEL_2 ? current.legacyLabel() : current.rowsLabel();
                if (rowsLabel.equals(current.rowsLabel()) && !rowsLabel.equals(current.sourceLabel())) {
                    commitMarker(tableId, current.sourceLabel());
                }
            }
            markers.removeAll(committed);
            List<String> atomicMarkers =
                    isEmpty || names.featureLevel() < FeatureLevel.LEVEL_3 ? List.of() : List.copyOf(markers);
            Map<String, String> headers = addTableId(options, tableId);
            if (!atomicMarkers.isEmpty()) {
                headers.put(PushOptions.MARKERS_HEADER, String.join(",", atomicMarkers));
            }
            PushResult result;
            try {
                result = client.pushBatch(
                        new Push(database, table, rowsLabel, hashes.content().createBody(), headers));
            } catch (ClientException failure) {
                if (isLabelConflict(failure)
                        && !findCommittedLabels(tableId, atomicMarkers).isEmpty()) {
                    return Optional.empty();
                }
                throw failure;
            }
            // A duplicate commits no markers, nor does a node that has not yet learned of feature level 3.
            committed.addAll(findCommittedLabels(tableId, atomicMarkers));
            current.prefixLabels().forEach(label -> pushedPrefixLabels.add(new TableLabel(tableId, label)));
            if (result.loadedRowCount() == hashes.runs().recordCount()) {
                pushedLastRecords.add(lastRecord);
            }
            if (!isEmpty) {
                if (rowsLabel.equals(current.legacyLabel())) {
                    markers.add(current.rowsLabel());
                }
                // A filtered trailer is no row that a later file could repeat.
                if (hasOneRecord && result.loadedRowCount() > 0) {
                    markers.addAll(lastRecordLabels);
                }
                markers.removeAll(committed);
                markers.stream()
                        .gather(Gatherers.mapConcurrent(MARKER_PARALLELISM, marker -> {
                            commitMarker(tableId, marker);
                            return marker;
                        }))
                        .forEach(_ -> {});
            }
            return Optional.of(result);
        } finally {
            unlockLabels(checkedLabels);
        }
    }

    /// Returns the label under which an earlier run committed the rows of this file.
    private static Optional<String> findEarlierLoad(List<FileLabels> labelsByName, Set<String> committed) {
        return Stream.concat(
                        labelsByName.stream().map(FileLabels::legacyLabel),
                        labelsByName.stream()
                                .filter(labels -> committed.contains(labels.sourceLabel()))
                                .map(FileLabels::rowsLabel))
                .filter(committed::contains)
                .findFirst();
    }

    private void checkFileIsNew(
            @Nullable Long tableId, List<FileLabels> labelsByName, Iterable<String> runLabels, Set<String> committed) {
        if (pushedPrefixLabels.contains(
                        new TableLabel(tableId, labelsByName.getFirst().rowsLabel()))
                || labelsByName.stream().anyMatch(labels -> !Collections.disjoint(labels.prefixLabels(), committed))) {
            throw createConflict("It starts with the rows of a loaded file, as after a copy, a rename or an append");
        }
        if (labelsByName.stream().anyMatch(labels -> !Collections.disjoint(labels.suffixLabels(), committed))) {
            throw createConflict("It ends with the rows of a loaded file, as after an edit");
        }
        if (Iterables.any(runLabels, committed::contains)) {
            throw createConflict(
                    "It contains consecutive rows of a loaded file, as after an edit, or all its rows in another order");
        }
        if (!allowsReplacedFiles
                && labelsByName.stream().map(FileLabels::pathLabel).anyMatch(committed::contains)) {
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "Other content was loaded from this path; if none of its rows remain in the file, use --allow-replaced-files");
        }
    }

    private static CinderException createConflict(String reason) {
        return new CinderException(ErrorCode.LABEL_CONFLICT, reason + "; " + LoadCommand.CONFLICT_ADVICE);
    }

    private static boolean isLabelConflict(ClientException failure) {
        return failure.getCode().equals(ErrorCode.LABEL_CONFLICT.name());
    }

    /// Returns none of `labels` if the table with `tableId` has lost its name.
    private Set<String> findCommittedLabels(@Nullable Long tableId, List<String> labels) {
        if (labels.isEmpty()) {
            return Set.of();
        }
        try {
            TableLabels found = readLabels(labels);
            return Objects.equals(tableId, found.tableId()) ? found.committedLabels() : Set.of();
        } catch (ClientException failure) {
            if (!failure.getCode().equals(ErrorCode.TABLE_NOT_FOUND.name())) {
                throw failure;
            }
            return Set.of();
        }
    }

    private TableLabels readLabels(List<String> labels) {
        try {
            return client.readTableLabels(database, table, labels);
        } catch (ClientException failure) {
            if (!String.valueOf(failure.getMessage()).startsWith("INVALID_ARGUMENT: Unknown path")) {
                throw failure;
            }
            return new TableLabels(
                    "",
                    null,
                    inferFeatureLevel(),
                    List.of(),
                    labels.stream()
                            .filter(label -> !label.startsWith(LoadFile.RUN_LABEL_PREFIX))
                            .filter(label ->
                                    client.getLabelState(database, label).equals("VISIBLE"))
                            .collect(Collectors.toSet()));
        }
    }

    /// Overlapping runs exclude each other only if they choose the same label, and so need the same level. A node of an
    /// earlier release does not report it, but lists row counts only from level 2.
    private int inferFeatureLevel() {
        String sql = "SELECT 1 FROM information_schema.tables WHERE table_rows IS NOT NULL LIMIT 1";
        return client.executeQuery(null, sql).rows().isEmpty() ? FeatureLevel.LEVEL_1 : FeatureLevel.LEVEL_2;
    }

    private static Map<String, String> addTableId(Map<String, String> options, @Nullable Long tableId) {
        Map<String, String> headers = new HashMap<>(options);
        if (tableId != null) {
            headers.put(TABLE_ID_HEADER, tableId.toString());
        }
        return headers;
    }

    /// A label that holds rows, or belongs to another table before feature level 3, stays as it is.
    private void commitMarker(@Nullable Long tableId, String label) {
        try {
            client.pushBatch(Push.ofText(database, table, label, "").withOptions(addTableId(Map.of(), tableId)));
        } catch (ClientException failure) {
            if (!isLabelConflict(failure)) {
                throw failure;
            }
        }
    }

    private void lockLabels(List<String> labels) throws InterruptedIOException {
        synchronized (lockedLabels) {
            while (!Collections.disjoint(lockedLabels, labels)) {
                try {
                    lockedLabels.wait();
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw new InterruptedIOException("Interrupted while a similar file was loading");
                }
            }
            lockedLabels.addAll(labels);
        }
    }

    private void unlockLabels(List<String> labels) {
        synchronized (lockedLabels) {
            labels.forEach(lockedLabels::remove);
            lockedLabels.notifyAll();
        }
    }
}
