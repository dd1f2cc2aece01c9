package io.cinder.coordinator.tiering;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.catalog.TabletVersions;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.correction.PurgeHistory;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.tiering.ReadRemotePurge;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/// Applies the commands that change the state of remote files. Confined to the event loop.
///
///     BeginFile -> WRITING -> CommitFile -> a range -> REPLACED or OBSOLETE -> ForgetFile
///                          -> AbortFile  -> OBSOLETE
public final class TieringCommands {
    @TypeId(1961)
    record BeginFile(RemoteRange file, NodeId writerId) implements Command<Empty> {}

    /// @param result see [PollRemoteTask.Response]
    @TypeId(1962)
    record CommitFile(long fileId, List<RemoteRange> replacedRanges, RemoteRange result) implements Command<Empty> {}

    @TypeId(1963)
    record AbortFile(long fileId) implements Command<Empty> {}

    /// Follows the deletion of an unused file, or replaces it if the file is inherited.
    @TypeId(1964)
    record ForgetFile(long fileId) implements Command<Empty> {}

    /// Makes the replicas delete their moved rows, unless a further move follows the one at `moveIndex`.
    @TypeId(1965)
    record DiscardMovedRows(TabletId tabletId, long moveIndex) implements Command<Empty> {}

    /// Records files of earlier cluster epochs that [FileRecovery] has found, and that no tablet refers to.
    @TypeId(2131)
    record InheritFiles(TableId tableId, List<RemoteRange> files) implements Command<Empty> {}

    @TypeId(2132)
    record FinishFileRecovery() implements Command<Empty> {}

    final StateStore store;
    final CatalogState catalog;
    final TabletDirectory tablets;
    final TabletVersions versions;
    final NodeRegistry nodes;
    final RowRemovals removals;
    final RemoteFiles files;
    final StoragePolicies policies;
    final CooldownMarks marks;
    private final PublishFeed feed;

    /// The last cluster epoch whose [FileRecovery] has finished.
    private final StoredCounter recoveredEpoch;

    public TieringCommands(
            StateStore store,
            HandlerRegistry handlers,
            CatalogState catalog,
            TabletDirectory tablets,
            TabletVersions versions,
            NodeRegistry nodes,
            RowRemovals removals,
            PublishFeed feed) {
        this.store = store;
        this.catalog = catalog;
        this.tablets = tablets;
        this.nodes = nodes;
        this.removals = removals;
        this.feed = feed;
        this.versions = versions;
        recoveredEpoch = store.openCounter("remoteFileRecoveryEpoch");
        files = new RemoteFiles(store, tablets);
        policies = new StoragePolicies(store, handlers, catalog, files);
        marks = new CooldownMarks(store, handlers, tablets);
        handlers.addInternalCommand(BeginFile.class, this::beginFile);
        handlers.addInternalCommand(CommitFile.class, this::commitFile);
        handlers.addInternalCommand(
                AbortFile.class, command -> findWrittenFile(command.fileId()).ifPresent(this::abortFile));
        handlers.addInternalCommand(ForgetFile.class, this::forgetFile);
        handlers.addInternalCommand(DiscardMovedRows.class, this::discardMovedRows);
        handlers.addInternalCommand(
                InheritFiles.class,
                command -> command.files().forEach(file -> files.inheritFile(command.tableId(), file)));
        handlers.addInternalCommand(FinishFileRecovery.class, _ -> recoveredEpoch.advanceTo(store.getEpoch()));
        handlers.addPrecondition(PurgeHistory.class, _ -> checkFilesAreRecovered());
        handlers.addRead(
                ReadRemotePurge.class,
                request -> new ReadRemotePurge.Response(
                        files.countFilesBeforePurge(request.tableId(), getPurgeIndex(request.tableId())),
                        files.countInheritedFiles(request.tableId()),
                        policies.hasResources()));
    }

    public void registerTasks(HandlerRegistry handlers) {
        handlers.addLeaderService(
                TieringPlanner.class, term -> new TieringPlanner(term, this, term.getService(UsageTracker.class)));
        handlers.addLeaderTask(term -> term.getService(TieringPlanner.class));
        handlers.addLeaderTask(term -> new RemoteCleaner(term, this, term.getService(TieringPlanner.class)));
        handlers.addGauge("remote_bytes", "Size of the files in object stores", files::getSizeBytes);
        handlers.addGauge(
                "unused_remote_files",
                "Files in object stores that are being written or await their deletion",
                files::countUnusedFiles);
    }

    boolean isRecoveringFiles() {
        return recoveredEpoch.getValue() < store.getEpoch()
                && !policies.listInheritedResourceIds().isEmpty();
    }

    /// A purge would make the files that are not found yet unusable.
    private void checkFilesAreRecovered() {
        if (isRecoveringFiles()) {
            throw new CinderException(
                    ErrorCode.SOURCE_UNAVAILABLE,
                    "The coordinators were recovered with data loss, and are still searching the storage resources for remote files; the leader logs any failure");
        }
    }

    /// A table that is dropped for good has lost all its rows.
    long getPurgeIndex(TableId tableId) {
        return catalog.findRetainedTable(tableId).map(TableState::getPurgeIndex).orElse(Long.MAX_VALUE);
    }

    /// Returns the file's tablet, unless that is dropped or its table has been purged since the file began.
    Optional<TabletState> findTarget(RemoteRange file) {
        return tablets.findTablet(new TabletId(file.tabletId()))
                .filter(tablet -> tablet.getPartition().isRetained()
                        && tablet.getPartition().getTable().getPurgeIndex() == file.purgeIndex()
                        && file.epoch() == store.getEpoch());
    }

    Optional<UnusedFile> findWrittenFile(long fileId) {
        return Optional.ofNullable(files.getUnusedFiles().get(fileId))
                .filter(unused -> unused.state() == UnusedFile.State.WRITING);
    }

    private void beginFile(BeginFile command) {
        RemoteRange file = command.file();
        findTarget(file)
                .filter(_ -> policies.hasResource(file.resourceId())
                        && !files.getUnusedFiles().containsKey(file.fileId()))
                .ifPresent(tablet -> files.putUnusedFile(new UnusedFile(
                        file,
                        tablet.getTableDescriptor().id(),
                        UnusedFile.State.WRITING,
                        command.writerId(),
                        store.getStamp())));
    }

    private void commitFile(CommitFile command) {
        findWrittenFile(command.fileId()).ifPresent(written -> {
            RemoteRange file = written.file();
            List<RemoteRange> replaced = command.replacedRanges();
            Optional<TabletState> target = findTarget(file).filter(tablet -> canReplace(tablet, replaced, file));
            if (target.isEmpty()) {
                abortFile(written);
                return;
            }
            files.removeUnusedFile(file.fileId());
            files.replaceRanges(target.get(), replaced, command.result().withPurgeIndex(file.purgeIndex()));
        });
    }

    /// Returns whether the ranges still cover consecutive versions once `file` has taken the place of `replaced`.
    private static boolean canReplace(TabletState tablet, List<RemoteRange> replaced, RemoteRange file) {
        if (replaced.isEmpty()) {
            return file.firstVersion() == tablet.getLastMovedVersion() + 1;
        }
        long replacedVersion = replaced.getLast().lastVersion();
        return Collections.indexOfSubList(tablet.getRemoteRanges(), replaced) >= 0
                && (file.lastVersion() == replacedVersion || replacedVersion == tablet.getLastMovedVersion());
    }

    private void abortFile(UnusedFile written) {
        files.putUnusedFile(written.withState(UnusedFile.State.OBSOLETE, store.getStamp()));
    }

    private void forgetFile(ForgetFile command) {
        UnusedFile unused = files.getUnusedFiles().get(command.fileId());
        if (unused != null && unused.file().epoch() < store.getEpoch()) {
            files.putUnusedFile(unused.withState(UnusedFile.State.INHERITED, store.getStamp()));
        } else {
            files.removeUnusedFile(command.fileId());
        }
    }

    private void discardMovedRows(DiscardMovedRows command) {
        EntryStamp stamp = files.getMoveStamps().get(command.tabletId());
        if (stamp != null && stamp.logIndex() == command.moveIndex()) {
            TabletState tablet = tablets.findTablet(command.tabletId()).orElseThrow();
            files.discardMovedRows(tablet);
            feed.addAssignments(tablet);
        }
    }
}
