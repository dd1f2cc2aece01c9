package io.cinder.cli.command;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Striped;
import io.cinder.client.CinderClient;
import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;

/// Pushes files into one table, and refuses a file that repeats the rows of a loaded one. Thread-safe.
///
/// All state is in the cluster's labels. A file commits up to four, in this order, and may be interrupted after any:
///
/// 1. Its source label, without rows. It distinguishes a rerun from a copy at another path.
/// 2. The label of its longest prefix, with the rows. A copy or an extension of the file has that prefix too.
/// 3. Its path label, without rows. It reveals a later edit of the file.
/// 4. The label of its last lines, without rows. It reveals an edited copy at another path.
final class FilePusher {
    private static final int LOCK_COUNT = 1_024;

    private final CinderClient client;
    private final String database;
    private final String table;
    private final boolean allowsReplacedFiles;

    /// Files that can repeat each other have the same first or last lines, and must not pass their checks concurrently.
    private final Striped<Lock> locksByLabel = Striped.lock(LOCK_COUNT);

    /// The cluster has only the longest prefix of a file, which does not reveal a shorter copy.
    private final Set<String> pushedPrefixLabels = ConcurrentHashMap.newKeySet();

    FilePusher(CinderClient client, String database, String table, boolean allowsReplacedFiles) {
        this.client = client;
        this.database = database;
        this.table = table;
        this.allowsReplacedFiles = allowsReplacedFiles;
    }

    PushResult pushWithLabel(Path path, Map<String, String> options, String label) throws IOException {
        return client.pushBatch(Push.ofFile(database, table, label, path).withOptions(options));
    }

    PushResult pushWithDerivedLabels(Path path, Map<String, String> options) throws IOException {
        var file = new LoadFile(path);
        String legacyLabel = file.deriveLabel(table);
        if (isCommitted(legacyLabel)) {
            commitLabel(file.derivePathLabel(table));
            return pushWithLabel(path, options, legacyLabel);
        }
        LineHasher.Hashes hashes = LineHasher.hashFile(path, InputOptions.parse(options, InputDialect.NATIVE));
        List<String> prefixLabels = LoadFile.derivePrefixLabels(table, hashes);
        List<String> suffixLabels = LoadFile.deriveSuffixLabels(table, hashes);
        if (prefixLabels.isEmpty()) {
            // A file without data lines repeats no other, and rows may be appended to it.
            return pushWithLabel(path, options, file.deriveSourceLabel(table, legacyLabel));
        }
        Iterable<Lock> locks =
                locksByLabel.bulkGet(Iterables.concat(prefixLabels.subList(0, 1), Iterables.limit(suffixLabels, 1)));
        locks.forEach(Lock::lock);
        try {
            String sourceLabel = file.deriveSourceLabel(table, prefixLabels.getLast());
            if (!isCommitted(sourceLabel) || !isCommitted(prefixLabels.getLast())) {
                checkFileIsNew(file, prefixLabels, suffixLabels);
                commitLabel(sourceLabel);
            }
            PushResult result = pushWithLabel(path, options, prefixLabels.getLast());
            pushedPrefixLabels.addAll(prefixLabels);
            commitLabel(file.derivePathLabel(table));
            if (hashes.mainSuffixIndex() >= 0) {
                commitLabel(suffixLabels.get(hashes.mainSuffixIndex()));
            }
            return result;
        } finally {
            locks.forEach(Lock::unlock);
        }
    }

    private void checkFileIsNew(LoadFile file, List<String> prefixLabels, List<String> suffixLabels)
            throws IOException {
        if (pushedPrefixLabels.contains(prefixLabels.getLast())
                || prefixLabels.stream().anyMatch(this::isCommitted)) {
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "It starts with the rows of a loaded file, as after a copy, a rename or an append; load only its new rows, or use --label to load all of them");
        }
        if (suffixLabels.stream().anyMatch(this::isCommitted)) {
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "It ends with the rows of a loaded file, as after an edit; load only its new rows, or use --label to load all of them");
        }
        if (!allowsReplacedFiles && isCommitted(file.derivePathLabel(table))) {
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "Other content was loaded from this path; if none of its rows remain in the file, use --allow-replaced-files");
        }
    }

    private boolean isCommitted(String label) {
        return client.getLabelState(database, label).equals("VISIBLE");
    }

    private void commitLabel(String label) {
        client.pushBatch(Push.ofText(database, table, label, ""));
    }
}
