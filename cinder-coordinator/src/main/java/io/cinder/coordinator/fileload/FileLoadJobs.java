package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.ListFileLoads;
import io.cinder.protocol.fileload.ListTabletInputs;
import io.cinder.protocol.transaction.TransactionRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/// The running jobs and the statuses of ended ones. A job ends when its transaction closes, for any reason.
/// Confined to the event loop.
public final class FileLoadJobs {
    /// Years of nightly loads in about 1 MB of heap. The transaction history and the label outlast a status.
    private static final int MAX_ENDED_JOB_COUNT = 2_000;

    private final StateStore store;
    private final NodeRegistry nodes;
    private final SplitStore splitStore;
    private final OpenTransactions transactions;
    private final TabletDirectory tablets;
    private final RecycleBin recycleBin;
    private final StoredMap<FileLoadJob.Definition> storedDefinitions;
    private final StoredMap<StagingJob.StoredSplit> storedSplits;
    private final StoredMap<FileLoadStatus> storedStatuses;
    private final Map<TransactionId, FileLoadJob> runningJobs = new TreeMap<>();
    private final NavigableMap<TransactionId, FileLoadStatus> endedJobs = new TreeMap<>();
    private Function<FileLoadJob, Optional<String>> conflictCheck = _ -> Optional.empty();

    public FileLoadJobs(
            StateStore store,
            HandlerRegistry handlers,
            NodeRegistry nodes,
            OpenTransactions transactions,
            TabletDirectory tablets,
            RecycleBin recycleBin) {
        this.store = store;
        this.nodes = nodes;
        this.splitStore = new SplitStore(store, handlers);
        this.transactions = transactions;
        this.tablets = tablets;
        this.recycleBin = recycleBin;
        storedDefinitions = store.openMap(RecordType.FILE_LOAD, FileLoadJob.Definition.class);
        storedSplits = store.openMap(RecordType.FILE_LOAD_SPLIT, StagingJob.StoredSplit.class);
        storedStatuses = store.openMap(RecordType.FILE_LOAD_STATUS, FileLoadStatus.class);
        storedDefinitions.forEachValue(definition -> runningJobs.put(definition.id(), createJob(definition)));
        storedSplits.forEachValue(
                split -> ((StagingJob) requireNonNull(runningJobs.get(split.jobId()))).loadResult(split));
        splitStore.forEachResult(result -> runningJobs.values().stream()
                .filter(job -> job.getDefinition().request().requestId().equals(result.uploadId()))
                .forEach(job -> ((RunJob) job).loadResult(result, null)));
        storedStatuses.forEachValue(status -> endedJobs.put(status.transaction().id(), status));
        transactions.addCloseListener(this::endJob);
        handlers.addRead(ListFileLoads.class, this::listJobs);
        handlers.addRead(ListTabletInputs.class, this::listTabletInputs);
    }

    public SplitStore getSplitStore() {
        return splitStore;
    }

    public boolean isRunning(TransactionId transactionId) {
        return runningJobs.containsKey(transactionId);
    }

    public boolean isLoadingTable(TableId tableId) {
        return runningJobs.values().stream().anyMatch(job -> job.hasTable(tableId));
    }

    /// Erases the errors and rejected rows in the statuses of the table's ended jobs.
    public void eraseErrors(TableId tableId) {
        for (FileLoadStatus status : List.copyOf(endedJobs.values())) {
            if (status.transaction().listTableIds().contains(tableId)) {
                putStatus(status.withErasedErrors());
            }
        }
    }

    Collection<FileLoadJob> getRunningJobs() {
        return Collections.unmodifiableCollection(runningJobs.values());
    }

    Optional<FileLoadJob> findJob(TransactionId jobId) {
        return Optional.ofNullable(runningJobs.get(jobId));
    }

    void setConflictCheck(Function<FileLoadJob, Optional<String>> conflictCheck) {
        this.conflictCheck = conflictCheck;
    }

    /// Returns why the leader must cancel `job` instead of proposing its commit.
    Optional<String> findConflict(FileLoadJob job) {
        return conflictCheck.apply(job);
    }

    void addJob(FileLoadJob.Definition definition) {
        storedDefinitions.putValue(definition.id().value(), definition);
        if (definition.request().upload() != null) {
            splitStore.claimUpload(definition.request().requestId());
        }
        runningJobs.put(definition.id(), createJob(definition));
    }

    static CinderException createEndedError(TransactionId jobId) {
        return new CinderException(
                ErrorCode.TRANSACTION_ABORTED, "The file load with transactionId=%s has ended".formatted(jobId));
    }

    void cancelJob(FileLoadJob job, String reason) {
        transactions.abortTransaction(transactions.findTransaction(job.getId()).orElseThrow(), reason);
    }

    List<PartitionState> getStagedPartitions(FileLoadJob job) {
        return job.getDefinition().stagedPartitionIds().stream()
                .map(id -> requireNonNull(tablets.getDroppedPartitions().get(id)))
                .toList();
    }

    private void endJob(TransactionRecord transaction) {
        FileLoadJob job = runningJobs.remove(transaction.id());
        if (job == null) {
            return;
        }
        boolean isCommitted = transaction.status() instanceof TransactionRecord.Committed;
        long removedRowCount = 0;
        for (PartitionState staged : getStagedPartitions(job)) {
            if (isCommitted) {
                removedRowCount += staged.getTable()
                        .findPartition(staged.getKey())
                        .map(PartitionState::getRowCount)
                        .orElse(0L);
                recycleBin.overwritePartition(staged);
            } else {
                tablets.discardStagedPartition(staged);
            }
        }
        storedDefinitions.deleteValue(job.getId().value());
        job.discardRecords();
        addEndedJob(new FileLoadStatus(
                transaction,
                job.getDefinition().table().getName(),
                job.getProgress(),
                getElapsedMillis(job),
                removedRowCount,
                isCommitted ? job.findFirstRejection().orElse(null) : null,
                null));
    }

    private void addEndedJob(FileLoadStatus status) {
        if (endedJobs.size() == MAX_ENDED_JOB_COUNT) {
            storedStatuses.deleteValue(
                    requireNonNull(endedJobs.pollFirstEntry()).getKey().value());
        }
        putStatus(status);
    }

    private void putStatus(FileLoadStatus status) {
        endedJobs.put(status.transaction().id(), status);
        storedStatuses.putValue(status.transaction().id().value(), status);
    }

    private ListFileLoads.Response listJobs(ListFileLoads request) {
        Stream<FileLoadStatus> running = runningJobs.values().stream()
                .map(job -> new FileLoadStatus(
                        transactions
                                .findTransaction(job.getId())
                                .orElseThrow()
                                .toRecord(new TransactionRecord.Running()),
                        job.getDefinition().table().getName(),
                        job.getProgress(),
                        getElapsedMillis(job),
                        0,
                        null,
                        job.findActivity()));
        return new ListFileLoads.Response(Stream.concat(endedJobs.values().stream(), running)
                .filter(status -> status.transaction().databaseId().equals(request.databaseId()))
                .sorted(Comparator.comparing(status -> status.transaction().id()))
                .toList());
    }

    private long getElapsedMillis(FileLoadJob job) {
        return store.getLogTimeMillis() - job.getDefinition().submission().logTimeMillis();
    }

    private FileLoadJob createJob(FileLoadJob.Definition definition) {
        return definition.request().upload() == null
                ? new StagingJob(definition, storedSplits)
                : new RunJob(definition, splitStore, tablets);
    }

    /// Omits the holders that have restarted or died.
    private ListTabletInputs.Response listTabletInputs(ListTabletInputs request) {
        if (!(runningJobs.get(request.transactionId()) instanceof RunJob job)
                || job.getRevision() != request.revision()) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "revision=%d of transactionId=%s is superseded"
                            .formatted(request.revision(), request.transactionId()));
        }
        ListTabletInputs.Response page = job.listTabletInputs(request.tabletId(), request.firstSplitIndex());
        return new ListTabletInputs.Response(
                page.inputs().stream()
                        .map(input -> new ListTabletInputs.TabletInput(
                                input.splitIndex(),
                                input.attemptId(),
                                input.runCount(),
                                nodes.selectLiveIncarnations(input.runHolders()),
                                input.stagedHolders() == null
                                        ? null
                                        : new ListTabletInputs.StagedHolders(nodes.selectLiveIncarnations(
                                                input.stagedHolders().nodes()))))
                        .toList(),
                page.hasMore());
    }
}
