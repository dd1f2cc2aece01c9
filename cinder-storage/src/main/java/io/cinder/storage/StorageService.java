package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.fileload.FetchPiece;
import io.cinder.protocol.fileload.StagePieces;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.replica.AnnounceMerge;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.protocol.replica.FetchPendingSegments;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.replica.LocatePendingSegments;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.protocol.rpc.Request;
import io.cinder.storage.checkpoint.Checkpointer;
import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.compaction.FileReclaimer;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.compaction.Scrubber;
import io.cinder.storage.publish.HeartbeatSender;
import io.cinder.storage.publish.PendingPartCleaner;
import io.cinder.storage.publish.PublishSubscriber;
import io.cinder.storage.repair.MergeExchange;
import io.cinder.storage.repair.PeerClient;
import io.cinder.storage.repair.PendingSegmentFetcher;
import io.cinder.storage.repair.RepairScheduler;
import io.cinder.storage.repair.RepairSource;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.SnapshotReader;
import io.cinder.storage.staging.PieceMerger;
import io.cinder.storage.staging.StagingStore;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The storage engine of a registered node. It belongs to the event loop, except where a method says otherwise.
public final class StorageService {
    private static final Logger LOG = LoggerFactory.getLogger(StorageService.class);

    private final NodeContext context;
    private final StorageConfig config;
    private final LocalStorage storage;
    private final PublishSubscriber subscriber;
    private final Checkpointer checkpointer;
    private final Compactor compactor;
    private final FileReclaimer reclaimer;
    private final Scrubber scrubber;
    private final RepairScheduler repairs;
    private final PendingPartCleaner cleaner;
    private final HeartbeatSender heartbeats;
    private final SnapshotReader reader;
    private final StorageMetrics metrics;
    private final PieceMerger pieceMerger;
    private final CompletableFuture<CinderException> termination = new CompletableFuture<>();
    private Cancellable maintenanceTimer = () -> {};
    private volatile boolean ready;

    public StorageService(NodeContext context, StorageConfig config, PrometheusRegistry registry) {
        this.context = context;
        this.config = config;
        int epoch = context.clusterEpoch();
        var mergers = new MergerPool();
        var peers = new PeerClient(context);
        storage = LocalStorage.create(context.environment(), config.files());
        subscriber = new PublishSubscriber(context, storage);
        checkpointer = new Checkpointer(storage, epoch, config.checkpointInterval(), subscriber::getAppliedIndex);
        var mergeExchange = new MergeExchange(context, storage, peers, config.repair());
        compactor = new Compactor(storage, config.compaction(), mergers, mergeExchange);
        reclaimer = new FileReclaimer(storage, config.files().reclaimDelay());
        scrubber = new Scrubber(storage, config.scrubInterval());
        repairs = new RepairScheduler(storage, peers, epoch, config.repair(), compactor::isOverLimit);
        cleaner = new PendingPartCleaner(context, storage, config.pendingCheckInterval());
        reader = new SnapshotReader(storage, context.incarnation().nodeId(), new ReadCatchUp());
        metrics = new StorageMetrics(storage, compactor, repairs, registry);
        heartbeats = new HeartbeatSender(context, storage.diskMonitor(), this::handleFencing);

        var fetcher = new PendingSegmentFetcher(storage, peers, config.repair());
        var source = new RepairSource(storage, context.incarnation(), epoch, config.repair(), mergers);
        var prepares = new PrepareHandler(storage, context.incarnation(), compactor, fetcher);
        registerHandler(Prepare.class, request -> {
            subscriber.recordPrepare();
            return prepares.handlePrepare(request);
        });
        registerHandler(FetchPendingSegments.class, source::fetchPendingSegments);
        registerHandler(LocatePendingSegments.class, source::locatePendingSegments);
        registerHandler(FetchVersions.class, source::fetchVersions);
        registerHandler(ReadSegmentRange.class, source::readSegmentRange);
        context.rpc().registerReceiver(ClaimMerge.class, (_, claim) -> compactor.addPeerClaim(claim));
        context.rpc().registerReceiver(AnnounceMerge.class, (_, announcement) -> {
            if (ready) {
                mergeExchange.fetchMerge(announcement);
            }
        });

        var staging = new StagingStore(context, storage);
        pieceMerger = new PieceMerger(context, storage, peers, checkpointer, this::checkReady);
        registerHandler(StagePieces.class, staging::stagePieces);
        registerHandler(FetchPiece.class, staging::fetchPiece);
    }

    /// Recovers the disk and reads the node's assignments. The result completes when the node serves requests.
    public CompletableFuture<Void> start() {
        return storage.diskMonitor()
                .measureSpace()
                .thenCompose(_ -> checkpointer.recoverState())
                .thenCompose(subscriber::start)
                .thenRun(this::startServing);
    }

    /// Stops serving, writes a last checkpoint and closes the files. Nothing is lost if a process ends without this.
    public CompletableFuture<Void> stop() {
        boolean wasReady = ready;
        stopServing();
        CompletableFuture<Void> checkpoint =
                wasReady ? checkpointer.writeCheckpoint() : CompletableFuture.completedFuture(null);
        return checkpoint.thenCompose(_ -> context.environment().workers().submit(WorkClass.LOG_IO, () -> {
            storage.directory().close();
            return null;
        }));
    }

    /// Any thread may call this.
    public boolean isReady() {
        return ready;
    }

    public PieceMerger getPieceMerger() {
        return pieceMerger;
    }

    /// Returns the reader. Until the node is ready, reads wait.
    public ReplicaReader getReplicaReader() {
        return reader;
    }

    /// Any thread may call this.
    public StorageStatistics getStatistics() {
        return metrics.getStatistics();
    }

    /// Completes with the cause if the coordinator has voided this incarnation. The process must then exit.
    public CompletableFuture<CinderException> getTermination() {
        return termination;
    }

    private <R, Q extends Request<R>> void registerHandler(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        context.rpc().registerHandler(type, request -> {
            checkReady();
            return handler.apply(request);
        });
    }

    private void checkReady() {
        if (!ready) {
            throw new CinderException(
                    ErrorCode.UNREACHABLE,
                    "The storage of nodeId=%s is starting or stopping"
                            .formatted(context.incarnation().nodeId()));
        }
    }

    private void startServing() {
        ready = true;
        reader.setServing(true);
        compactor.setEnabled(true);
        scrubber.start();
        runMaintenance();
    }

    private void stopServing() {
        ready = false;
        maintenanceTimer.cancel();
        reader.setServing(false);
        compactor.setEnabled(false);
        scrubber.stop();
        repairs.stop();
        subscriber.stop();
    }

    private void handleFencing(CinderException cause) {
        LOG.error("Stopping incarnation={}: {}", context.incarnation(), cause.getMessage());
        stopServing();
        termination.complete(cause);
    }

    private void runMaintenance() {
        maintenanceTimer = storage.getScheduler().schedule(config.heartbeatInterval(), this::runMaintenance);
        storage.diskMonitor().refreshSpace();
        storage.log().releaseIdleFiles();
        cleaner.cleanParts(subscriber.getAppliedIndex());
        checkpointer.writeCheckpointIfDue(repairs.getRepairedBytes());
        repairs.startDueRepairs();
        compactor.startDueMerges();
        reclaimer.reclaimFiles();
        metrics.refreshStatistics();
        heartbeats.sendHeartbeat(
                subscriber.getAppliedIndex(),
                checkpointer.getDurableState(),
                getStatistics().maxSegmentCount());
    }

    private final class ReadCatchUp implements SnapshotReader.CatchUp {
        @Override
        public void pollPublishes() {
            subscriber.pollImmediately();
        }

        @Override
        public void fetchVersions(TabletId tabletId, long version) {
            Replica replica = storage.replicas().findReplica(tabletId);
            if (replica == null || replica.getPublishedVersion() < version) {
                subscriber.pollAllCoordinators();
            }
            if (replica != null) {
                repairs.repairUrgently(replica, Math.min(version, replica.getPublishedVersion()));
            }
        }
    }
}
