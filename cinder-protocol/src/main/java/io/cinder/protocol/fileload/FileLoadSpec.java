package io.cinder.protocol.fileload;

import io.cinder.protocol.user.Privilege;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// How to load a set of files.
///
/// @param inputOptions for each data description, under the names of a push's options
/// @param sourceProperties the encrypted endpoint and credentials of an object store; empty for local files
/// @param splitBytes the input of one task
/// @param overwrite null to append
/// @param sourceScope that of the user at the submission; null before feature level 3
/// @param tableIndexes for each element of `inputOptions`, the targets of the job that are its table and its child
///     tables; empty if the job has one target
public record FileLoadSpec(
        List<Map<String, String>> inputOptions,
        Map<String, String> sourceProperties,
        double maxFilterRatio,
        long splitBytes,
        @Nullable Overwrite overwrite,
        @Nullable SourceScope sourceScope,
        List<List<Integer>> tableIndexes) {
    public FileLoadSpec(
            List<Map<String, String>> inputOptions,
            Map<String, String> sourceProperties,
            double maxFilterRatio,
            long splitBytes,
            @Nullable Overwrite overwrite,
            @Nullable SourceScope sourceScope) {
        this(inputOptions, sourceProperties, maxFilterRatio, splitBytes, overwrite, sourceScope, List.of());
    }

    public FileLoadSpec(
            List<Map<String, String>> inputOptions,
            Map<String, String> sourceProperties,
            double maxFilterRatio,
            long splitBytes,
            @Nullable Overwrite overwrite) {
        this(inputOptions, sourceProperties, maxFilterRatio, splitBytes, overwrite, null);
    }

    /// Replaces whole partitions in the commit.
    ///
    /// @param unchangedSinceIndex the load fails if a partition has a commit after this log index; 0 stands for
    ///     the index of the submission
    /// @param otherPartitionKeys like `partitionKeys`, for each of the job's other targets
    public record Overwrite(List<Long> partitionKeys, long unchangedSinceIndex, List<List<Long>> otherPartitionKeys) {
        /// The `unchangedSinceIndex` that lets the load discard any rows.
        public static final long FORCED = Long.MAX_VALUE;

        public Overwrite(List<Long> partitionKeys, long unchangedSinceIndex) {
            this(partitionKeys, unchangedSinceIndex, List.of());
        }

        public List<Long> getPartitionKeys(int tableIndex) {
            return tableIndex == 0 ? partitionKeys : otherPartitionKeys.get(tableIndex - 1);
        }

        /// Returns the text that enters the fingerprint of the job.
        public String getCanonicalForm() {
            return "overwrite " + partitionKeys + (otherPartitionKeys.isEmpty() ? "" : otherPartitionKeys);
        }
    }

    /// Returns the targets that are the table and the child tables of an element of `inputOptions`.
    public List<Integer> listTableIndexes(int optionsIndex) {
        return tableIndexes.isEmpty() ? List.of(0) : tableIndexes.get(optionsIndex);
    }

    /// Returns whether `file` is listed for a child table, and so is a repeat of its parent's entry.
    public boolean isChildEntry(InputFile file) {
        return listTableIndexes(file.optionsIndex()).getFirst() != file.tableIndex();
    }

    public boolean hasChildTables() {
        return tableIndexes.stream().anyMatch(indexes -> indexes.size() > 1);
    }

    /// An overwrite removes rows, as a truncation does.
    public static Privilege getRequiredPrivilege(@Nullable Overwrite overwrite) {
        return overwrite == null ? Privilege.LOAD : Privilege.ADMIN;
    }

    /// Omits the credentials.
    @Override
    public String toString() {
        return "FileLoadSpec[inputOptions=%s, overwrite=%s]".formatted(inputOptions, overwrite);
    }
}
