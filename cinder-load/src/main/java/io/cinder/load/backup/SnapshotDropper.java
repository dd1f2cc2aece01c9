package io.cinder.load.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.backup.SnapshotManifest;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// Deletes a snapshot, and then every file of its repository that no other snapshot needs. It blocks.
///
/// A superseded drop may still delete the files that it has already selected. Its successor deletes those too before
/// any backup can start, and later files have other names, because they hold [RepositoryFiles#dropCount].
///
/// @param checkActive throws to end the drop, which then stays unfinished
public record SnapshotDropper(RepositoryFiles files, Runnable checkActive) {
    /// Bounds the index paths in memory, at about 150 bytes each.
    private static final int MAX_PASS_INDEX_COUNT = 200_000;

    private static final int CONCURRENT_DIRECTORY_COUNT = 32;
    private static final String LATEST_PREFIX = "latest-";

    /// Leaves out whatever else a user keeps under the location. A killed writer leaves a temporary file.
    private static final Pattern OWN_NAME = Pattern.compile("[0-9a-f]{32}|latest-[-0-9a-f]+|\\d+\\.tmp");

    /// Returns the number of deleted files. Without the snapshot, it only finishes an interrupted drop.
    public long dropSnapshot(String snapshotName, boolean ifExists) {
        var log = new DropLog(files);
        boolean exists = files.listSnapshotNames().contains(snapshotName);
        if (!exists && log.isFinished(log.readStartedCount())) {
            if (ifExists) {
                return 0;
            }
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "'%s' has no snapshot '%s'".formatted(files.location(), snapshotName));
        }
        long dropNumber = log.startDrop();
        if (exists) {
            files.deleteManifest(snapshotName);
        }
        long fileCount = deleteUnusedFiles(() -> log.checkCurrent(dropNumber));
        log.finishDrop(dropNumber);
        return fileCount;
    }

    private long deleteUnusedFiles(Runnable checkCurrent) {
        List<String> snapshotNames = files.listSnapshotNames();
        Set<String> labelPaths = new HashSet<>();
        Set<String> pagePaths = new HashSet<>();
        visitManifests(snapshotNames, manifest -> {
            labelPaths.addAll(manifest.labelPaths());
            streamPartitions(manifest)
                    .flatMap(partition -> Stream.ofNullable(partition.page()))
                    .forEach(page -> pagePaths.add(page.path()));
        });
        long fileCount = deleteOtherFiles("labels", labelPaths, checkCurrent)
                + deleteOtherFiles("partitions", pagePaths, checkCurrent);

        Set<String> allDirectories = new TreeSet<>();
        files.visitPaths("tablets/*/*", path -> allDirectories.add(getDirectory(path)));
        int passSize = Math.ceilDiv(MAX_PASS_INDEX_COUNT, Math.max(1, snapshotNames.size()));
        for (List<String> directories : Iterables.partition(allDirectories, passSize)) {
            SetMultimap<String, String> indexPaths = listIndexPaths(snapshotNames, Set.copyOf(directories));
            fileCount += directories.stream()
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENT_DIRECTORY_COUNT,
                            directory -> deleteOtherFiles(
                                    directory, listUsedPaths(indexPaths.get(directory)), checkCurrent)))
                    .mapToLong(Long::longValue)
                    .sum();
        }
        return fileCount;
    }

    private SetMultimap<String, String> listIndexPaths(List<String> snapshotNames, Set<String> directories) {
        SetMultimap<String, String> pathsByDirectory = HashMultimap.create();
        visitManifests(
                snapshotNames,
                manifest -> streamPartitions(manifest)
                        .gather(Gatherers.mapConcurrent(CONCURRENT_DIRECTORY_COUNT, this::readTablets))
                        .flatMap(List::stream)
                        .forEach(tablet -> {
                            String path = tablet.indexPath();
                            if (path != null && directories.contains(getDirectory(path))) {
                                pathsByDirectory.put(getDirectory(path), path);
                            }
                        }));
        return pathsByDirectory;
    }

    private static Stream<SnapshotManifest.Partition> streamPartitions(SnapshotManifest manifest) {
        return manifest.tables().stream().flatMap(table -> table.partitions().stream());
    }

    private List<SnapshotManifest.Tablet> readTablets(SnapshotManifest.Partition partition) {
        checkActive.run();
        SnapshotManifest.Page page = partition.page();
        return page == null
                ? partition.tablets()
                : files.readRecord(page.path(), RepositoryFiles.PageFile.CODEC).tablets();
    }

    /// An unreadable manifest or index ends the drop, because it may need any file.
    private void visitManifests(List<String> snapshotNames, Consumer<SnapshotManifest> visitor) {
        for (String name : snapshotNames) {
            checkActive.run();
            try {
                visitor.accept(files.findManifest(name)
                        .orElseThrow(() -> new CinderException(
                                ErrorCode.SOURCE_UNAVAILABLE, "It has disappeared during the drop; repeat that")));
            } catch (CinderException failure) {
                checkActive.run();
                throw new CinderException(
                        failure.getCode(),
                        "Cannot read snapshot '%s'. %s".formatted(name, failure.getMessage()),
                        failure);
            }
        }
    }

    private Set<String> listUsedPaths(Collection<String> indexPaths) {
        Set<String> usedPaths = new HashSet<>(indexPaths);
        for (String indexPath : indexPaths) {
            checkActive.run();
            files.readRecord(indexPath, TabletIndex.CODEC).listFiles().forEach(file -> usedPaths.add(file.path()));
        }
        return usedPaths;
    }

    /// A tablet's latest index has no rows, and the next backup checks its files. So it stays while any of them does.
    private long deleteOtherFiles(String directory, Set<String> usedPaths, Runnable checkCurrent) {
        checkActive.run();
        List<String> unusedPaths = files.listFiles(directory + "/*").keySet().stream()
                .filter(path -> {
                    String name = path.substring(directory.length() + 1);
                    return OWN_NAME.matcher(name).matches()
                            && !usedPaths.contains(path)
                            && (usedPaths.isEmpty() || !name.startsWith(LATEST_PREFIX));
                })
                .toList();
        if (!unusedPaths.isEmpty()) {
            checkCurrent.run();
        }
        for (String path : unusedPaths) {
            checkActive.run();
            files.deleteFile(path);
        }
        return unusedPaths.size();
    }

    private static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }
}
