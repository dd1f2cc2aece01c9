package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.correction.PollPurgePass;
import io.cinder.protocol.fileload.CopyRun;
import io.cinder.protocol.fileload.FetchStagedSegment;
import io.cinder.protocol.fileload.ReadRun;
import io.cinder.protocol.fileload.StageSegments;
import io.cinder.protocol.fileload.WriteRun;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.replica.AnnounceMerge;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.protocol.replica.FetchPendingSegments;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.replica.LocatePendingSegments;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.storage.checkpoint.Checkpointer;
import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.compaction.FileReclaimer;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.compaction.PackSealer;
import io.cinder.storage.compaction.Scrubber;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.key.KeyTablets;
import io.cinder.storage.publish.HeartbeatSender;
import io.cinder.storage.publish.PendingPartCleaner;
import io.cinder.storage.publish.PublishSubscriber;
import io.cinder.storage.purge.PurgeService;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.purge.ReplicaEraser;
import io.cinder.storage.purge.ResultFileTracker;
import io.cinder.storage.repair.MergeExchange;
import io.cinder.storage.repair.PeerClient;
import io.cinder.storage.repair.PendingSegmentFetcher;
import io.cinder.storage.repair.RepairScheduler;
import io.cinder.storage.repair.RepairSource;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.replica.SnapshotReader;
import io.cinder.storage.staging.PartAssembler;
import io.cinder.storage.staging.RunCollector;
import io.cinder.storage.staging.RunStore;
import io.cinder.storage.staging.StagingStore;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDevice;
import io.cinder.storage.store.StorageDisk;
import io.cinder.storage.view.ViewBuffers;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Assembles the storage engine of a registered node. It belongs to the event loop, except where a method says
/// otherwise.

public final class StorageService {
    private static final Logger LOG = LoggerFactory.getLogger(StorageService.class);

    private final NodeContext context;
    private final StorageConfig config;
    private final Scheduler scheduler;
    private final StorageLifecycle lifecycle;
    private final MaintenanceTimer maintenance;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final RowsetVerifier verifier;
    private final PeerClient peers;
    private final MergerPool mergers = new MergerPool();
    private final PublishSubscriber subscriber;
    private final Checkpointer checkpointer;
    private final DiskStartup disks;
    private final Compactor compactor;
    private final KeyTablets keyTablets;
    private final RepairScheduler repairs;
    private final ViewBuffers viewBuffers;
    private final SnapshotReader reader;
    private final StorageMetrics metrics;
    private final RunStore runStore;
    private final RunCollector runCollector;
    private final PartAssembler partAssembler;
    private final CompletableFuture<CinderException> termination = new CompletableFuture<>();
    private final List<Consumer<Heartbeat.Response>> heartbeatListeners = new ArrayList<>();
    private Supplier<Duration> pushDelaySource = () -> Duration.ZERO;

    /// Creates an engine that stores all replicas in the data directory of the process.
    public StorageService(NodeContext context, StorageConfig config, PrometheusRegistry registry) {
        this(context, List.of(StorageDevice.of(context.environment())), config, registry);
    }

    public StorageService(
            NodeContext context, List<StorageDevice> devices, StorageConfig config, PrometheusRegistry registry) {
        this.context = context;
        this.config = config;
        int epoch = context.clusterEpoch();
        scheduler = context.environment().scheduler();
        lifecycle = new StorageLifecycle(context);
        maintenance = new MaintenanceTimer(scheduler, config.heartbeatInterval());
        segments = new SegmentStore(context.environment(), devices, config.files());
        replicas = new ReplicaStore(segments, config.compaction()::classifyRowset);
        pending = new PendingStore(scheduler, segments, replicas);
        verifier = new RowsetVerifier(scheduler, segments, replicas);
        peers = new PeerClient(context);
        subscriber = new PublishSubscriber(context, replicas, pending);
        checkpointer = new Checkpointer(
                segments,
                replicas,
                pending,
                context.incarnation(),
                epoch,
                config.checkpointInterval(),
                subscriber::getAppliedIndex);
        disks = new DiskStartup(context, segments, replicas, pending, checkpointer);
        var mergeExchange = new MergeExchange(context, replicas, peers, config.repair());
        compactor = new Compactor(
                context.environment(), segments, replicas, verifier, config.compaction(), mergers, mergeExchange);
        repairs = new RepairScheduler(scheduler, replicas, peers, epoch, config.repair(), compactor::isOverLimit);
        keyTablets = new KeyTablets(context, replicas, verifier, config.compaction(), mergers);
        viewBuffers = createViewBuffers(registry);
        reader = new SnapshotReader(
                scheduler,
                replicas,
                verifier,
                context.incarnation().nodeId(),
                new ReadCatchUp(replicas, subscriber, repairs),
                keyTablets::wrapSnapshot,
                viewBuffers);
        metrics = new StorageMetrics(segments, replicas, pending, compactor, keyTablets, repairs, registry);
        runStore = new RunStore(context, segments, replicas);
        runCollector = new RunCollector(context, peers, runStore, replicas, registry);
        partAssembler = new PartAssembler(
                context, replicas, pending, runCollector, peers, checkpointer, lifecycle::checkServing);
        registerLoadHandlers();
        registerPeerHandlers(mergeExchange);
        addMaintenanceJobs();
        addComponents();
    }

    /// Recovers the disks and reads the node's assignments. The result completes when the node serves requests.
    public CompletableFuture<Void> start() {
        return disks.openDisks().thenCompose(subscriber::start).thenRun(lifecycle::startServing);
    }

    /// Stops serving, writes a last checkpoint and closes the files. Nothing is lost if a process ends without this.
    public CompletableFuture<Void> stop() {
        boolean wasServing = lifecycle.isServing();
        lifecycle.stopServing();
        CompletableFuture<Void> checkpoint =
                wasServing ? checkpointer.writeCheckpoint() : CompletableFuture.completedFuture(null);
        return checkpoint.thenCompose(_ -> segments.closeFiles());
    }

    /// Any thread may call this.
    public boolean isReady() {
        return lifecycle.isServing();
    }

    /// Starts to serve purges. Storage cannot evaluate the conditions of deletes by itself.
    public void servePurges(RemovedRowFinder finder, ResultFileTracker resultFiles) {
        var eraser = new ReplicaEraser(
                context.environment().memory().getPool(MemoryShare.COMPACTION),
                segments,
                replicas,
                verifier,
                finder,
                keyTablets);
        lifecycle.registerHandler(
                PollPurgePass.class,
                new PurgeService(
                        context.environment().scheduler(),
                        context.clusterEpoch(),
                        pending,
                        checkpointer,
                        subscriber::getAppliedIndex,
                        eraser,
                        resultFiles)::pollPass);
    }

    /// Merges the large loads of all replicas now, instead of when queries need that or their deferral ends.
    public void startDeferredMerges() {
        compactor.startDeferredMerges();
        metrics.refreshStatistics();
    }

    public PartAssembler getPartAssembler() {
        return partAssembler;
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

    public void addHeartbeatListener(Consumer<Heartbeat.Response> listener) {
        heartbeatListeners.add(listener);
    }

    /// Makes the heartbeats report the delay of the node's pushes.
    public void setPushDelaySource(Supplier<Duration> source) {
        pushDelaySource = source;
    }

    private ViewBuffers createViewBuffers(PrometheusRegistry registry) {
        var buffers = new ViewBuffers(
                context,
                tabletId -> Optional.ofNullable(replicas.findReplica(tabletId))
                        .flatMap(replica -> Optional.ofNullable(replicas.findSchema(replica))
                                .map(schema -> new ViewBuffers.Assignment(schema, replica.getPeerNodeIds()))),
                registry);
        replicas.addListener(replica -> {
            if (replica.isRemoved()) {
                buffers.removeTablet(replica.getTabletId());
            }
        });
        return buffers;
    }

    private void registerLoadHandlers() {
        var fetcher = new PendingSegmentFetcher(context, replicas, pending, peers, config.repair());
        var prepares = new PrepareHandler(
                context, replicas, pending, compactor, config.compaction().maxSegmentCount(), fetcher);
        lifecycle.registerHandler(Prepare.class, request -> {
            subscriber.recordPrepare();
            context.environment().workers().recordRemoteLoad();
            return prepares.handlePrepare(request);
        });
        var staging = new StagingStore(context, segments);
        lifecycle.registerHandler(StageSegments.class, staging::stageSegments);
        lifecycle.registerHandler(FetchStagedSegment.class, staging::fetchStagedSegment);
        lifecycle.registerHandler(WriteRun.class, runStore::writeRun);
        lifecycle.registerHandler(ReadRun.class, runStore::readRun);
        context.rpc().registerReceiver(CopyRun.class, (_, request) -> {
            if (lifecycle.isServing()) {
                runCollector.queueCopy(request);
            }
        });
    }

    private void registerPeerHandlers(MergeExchange mergeExchange) {
        var source = new RepairSource(context, segments, replicas, pending, verifier, config.repair(), mergers);
        lifecycle.registerHandler(FetchPendingSegments.class, source::fetchPendingSegments);
        lifecycle.registerHandler(LocatePendingSegments.class, source::locatePendingSegments);
        lifecycle.registerHandler(FetchVersions.class, source::fetchVersions);
        lifecycle.registerHandler(ReadSegmentRange.class, source::readSegmentRange);
        context.rpc().registerReceiver(ClaimMerge.class, (_, claim) -> compactor.addPeerClaim(claim));
        context.rpc().registerReceiver(AnnounceMerge.class, (_, announcement) -> {
            if (lifecycle.isServing()) {
                mergeExchange.fetchMerge(announcement);
            }
        });
    }

    private void addMaintenanceJobs() {
        maintenance.addJob(() -> segments.getDisks().forEach(StorageDisk::runMaintenance));
        var cleaner = new PendingPartCleaner(context, replicas, pending, config.pendingCheckInterval());
        maintenance.addJob(() -> cleaner.cleanParts(subscriber.getAppliedIndex()));
        addHeartbeatListener(response -> subscriber.recordEventIndex(response.eventIndex()));
        var heartbeats = new HeartbeatSender(
                context,
                replicas,
                pending,
                viewBuffers,
                response -> heartbeatListeners.forEach(listener -> listener.accept(response)),
                this::handleFencing);
        Runnable sendHeartbeat = () -> {
            metrics.refreshStatistics();
            if (lifecycle.isServing()) {
                heartbeats.sendHeartbeat(
                        subscriber.getAppliedIndex(),
                        checkpointer.getDurableState(),
                        getStatistics(),
                        pushDelaySource.get());
            }
        };
        Runnable writeCheckpoint = () -> checkpointer.writeCheckpointIfDue(repairs.getRepairedBytes(), sendHeartbeat);
        maintenance.addJob(writeCheckpoint);
        // The node's next move waits for this checkpoint.
        repairs.setIdleListener(writeCheckpoint);
        maintenance.addJob(repairs::startDueRepairs);
        maintenance.addJob(compactor::startDueMerges);
        maintenance.addJob(keyTablets::runMaintenance);
        for (StorageDisk disk : segments.getDisks()) {
            var reclaimer = new FileReclaimer(
                    disk, segments, replicas, pending, verifier, config.files().reclaimDelay());
            maintenance.addJob(reclaimer::reclaimFiles);
            var sealer = new PackSealer(
                    disk,
                    replicas,
                    pending,
                    verifier,
                    config.files().reclaimDelay(),
                    config.compaction().idleSegmentCount());
            maintenance.addJob(sealer::closeDuePacks);
        }
        maintenance.addJob(sendHeartbeat);
    }

    private void addComponents() {
        lifecycle.addComponent(() -> reader.setServing(true), () -> reader.setServing(false));
        lifecycle.addComponent(() -> compactor.setEnabled(true), () -> compactor.setEnabled(false));
        lifecycle.addComponent(() -> keyTablets.setEnabled(true), () -> keyTablets.setEnabled(false));
        for (StorageDisk disk : segments.getDisks()) {
            var scrubber = new Scrubber(disk, replicas, verifier, config.scrubInterval());
            lifecycle.addComponent(scrubber::start, scrubber::stop);
        }
        lifecycle.addComponent(maintenance::start, maintenance::stop);
        lifecycle.addStopAction(repairs::stop);
        lifecycle.addStopAction(verifier::stop);
        lifecycle.addStopAction(subscriber::stop);
        lifecycle.addStopAction(disks::stop);
    }

    private void handleFencing(CinderException cause) {
        LOG.error("Stopping incarnation={}: {}", context.incarnation(), cause.getMessage());
        lifecycle.stopServing();
        termination.complete(cause);
    }
}
