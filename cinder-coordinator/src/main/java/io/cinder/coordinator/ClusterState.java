package io.cinder.coordinator;

import io.cinder.coordinator.backup.BackupCommands;
import io.cinder.coordinator.backup.BackupJobs;
import io.cinder.coordinator.backup.RestoreCommands;
import io.cinder.coordinator.balance.MembershipCommands;
import io.cinder.coordinator.balance.PlacementTasks;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.ClusterSnapshotReader;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletVersions;
import io.cinder.coordinator.correction.EarlierSnapshotReader;
import io.cinder.coordinator.correction.KeyHistory;
import io.cinder.coordinator.correction.NodeClockRecorder;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.correction.VersionHistory;
import io.cinder.coordinator.ddl.AuditLog;
import io.cinder.coordinator.ddl.CatalogCommands;
import io.cinder.coordinator.ddl.ExpiryClock;
import io.cinder.coordinator.ddl.PartitionExpirer;
import io.cinder.coordinator.ddl.PurgeCommands;
import io.cinder.coordinator.ddl.RecycleBinCommands;
import io.cinder.coordinator.ddl.RecycleBinExpirer;
import io.cinder.coordinator.ddl.RemovalCommands;
import io.cinder.coordinator.ddl.SchemaChanges;
import io.cinder.coordinator.ddl.ViewCommands;
import io.cinder.coordinator.fileload.FileLoadCommands;
import io.cinder.coordinator.fileload.FileLoadJobs;
import io.cinder.coordinator.fileload.FileLoadScheduler;
import io.cinder.coordinator.label.LabelSweeper;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.label.TableSuccessions;
import io.cinder.coordinator.machine.CommandProcessor;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.AssignmentReader;
import io.cinder.coordinator.publish.BindingRecords;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.publish.StatusReporter;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.replication.ReplicaMoves;
import io.cinder.coordinator.replication.TabletRemover;
import io.cinder.coordinator.rewrite.RewriteCommands;
import io.cinder.coordinator.rewrite.RewritePlanner;
import io.cinder.coordinator.routine.RoutineLoadJobs;
import io.cinder.coordinator.routine.TaskAssigner;
import io.cinder.coordinator.split.SplitCommands;
import io.cinder.coordinator.split.SplitPlanner;
import io.cinder.coordinator.standby.StandbyContext;
import io.cinder.coordinator.standby.Standbys;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.tiering.TieringCommands;
import io.cinder.coordinator.transaction.DeferredBeginCommands;
import io.cinder.coordinator.transaction.KeyConflicts;
import io.cinder.coordinator.transaction.LayoutCondition;
import io.cinder.coordinator.transaction.OpenTransactionReporter;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.Overwrites;
import io.cinder.coordinator.transaction.PreparedPartRepairer;
import io.cinder.coordinator.transaction.PushRequestService;
import io.cinder.coordinator.transaction.QuorumCheck;
import io.cinder.coordinator.transaction.TableNameCondition;
import io.cinder.coordinator.transaction.TransactionCommands;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.coordinator.transaction.TransactionHistory;
import io.cinder.coordinator.transaction.TransactionReader;
import io.cinder.coordinator.transaction.TransactionReaper;
import io.cinder.coordinator.transaction.TransactionStatusReader;
import io.cinder.coordinator.transaction.TwoPhaseCommands;
import io.cinder.coordinator.transaction.TwoPhaseConflicts;
import io.cinder.coordinator.transaction.UnusedPartitionRemover;
import io.cinder.coordinator.upgrade.FeatureLevelCommands;
import io.cinder.coordinator.upgrade.UpgradeFinalizer;
import io.cinder.coordinator.usage.UsageServices;
import io.cinder.coordinator.user.JobAuthorizer;
import io.cinder.coordinator.user.UserRegistry;
import io.cinder.coordinator.view.MaterializedViewCommands;
import io.cinder.coordinator.view.ViewFlushPlanner;
import io.cinder.coordinator.view.ViewGenerations;
import io.cinder.coordinator.view.ViewPartitions;
import io.cinder.coordinator.view.ViewRepairPlanner;
import io.cinder.protocol.correction.EraseLoadErrors;
import io.cinder.protocol.transaction.CommitTransaction;

/// One generation of the replicated state in memory: every component, loaded from the store and wired together.
///
/// A new feature adds a line to [#loadState]. It opens its records, and registers its commands, reads, gauges and
/// leader tasks with the [HandlerRegistry].
record ClusterState(
        CommandProcessor processor,
        NodeRegistry nodes,
        CatalogState catalog,
        TabletDirectory tablets,
        PublishFeed feed,
        OpenTransactions transactions,
        ViewGenerations viewGenerations) {

    static ClusterState loadState(KeyValueStore keyValueStore, CoordinatorConfig config) {
        var processor = new CommandProcessor(keyValueStore);
        StateStore store = processor.getStore();
        HandlerRegistry handlers = processor.getHandlers();

        var nodes = new NodeRegistry(store, handlers);
        var catalog = new CatalogState(store);
        var versions = new TabletVersions(store, catalog);
        var tablets = new TabletDirectory(store, catalog, versions);
        var recycleBin = new RecycleBin(store, catalog, tablets);
        var feed = new PublishFeed(store, config.publishFeedBytes());
        var versionHistory = new VersionHistory(store, handlers, catalog, tablets);
        var removals = new RowRemovals(store, tablets, recycleBin, versionHistory);
        var bindingRecords = new BindingRecords(store, handlers, tablets, versions, feed, versionHistory);
        var labels = new LabelTable(store, handlers, catalog, tablets);
        var transactions = new OpenTransactions(store);
        var history = new TransactionHistory(store, handlers, transactions, labels);
        var allocator = new PartitionAllocator(store, nodes, tablets, feed);
        var viewPartitions = new ViewPartitions(store, catalog, tablets, recycleBin, allocator, removals);
        var viewGenerations = new ViewGenerations(store, tablets, viewPartitions);
        var reaper = new TransactionReaper(nodes, transactions);
        var conflicts = new TwoPhaseConflicts(transactions, tablets);
        var tabletRemover = new TabletRemover(handlers, tablets, feed);

        var overwrites = new Overwrites(store, catalog, tablets, allocator, recycleBin, removals, conflicts);
        transactions.addCloseListener(overwrites::discardPartitions);
        var committer = new TransactionCommitter(
                store,
                catalog,
                transactions,
                history,
                labels,
                new QuorumCheck(nodes, tablets),
                bindingRecords,
                overwrites,
                viewGenerations);
        committer.addCondition(new LayoutCondition(catalog, tablets));
        committer.addCondition(new TableNameCondition(catalog));
        committer.addCondition(overwrites);
        new KeyConflicts(store, tablets).registerChecks(committer);
        handlers.addCommand(CommitTransaction.class, committer::commitTransaction);

        TableSuccessions successions = labels.getBackups().getSuccessions();
        new RecycleBinCommands(store, catalog, recycleBin, removals, conflicts, successions).registerHandlers(handlers);
        new AuditLog(store, nodes).registerHandlers(handlers);
        new CatalogCommands(catalog, tablets, recycleBin, allocator, conflicts, successions).registerHandlers(handlers);
        new ViewCommands(catalog).registerHandlers(handlers);
        new MaterializedViewCommands(catalog, tablets, transactions, committer, viewPartitions, viewGenerations)
                .registerHandlers(handlers);
        var transactionCommands =
                new TransactionCommands(nodes, catalog, allocator, labels, transactions, overwrites, tablets);
        transactionCommands.registerHandlers(handlers);
        var deferredBegins = new DeferredBeginCommands(store, nodes, catalog, transactions, history);
        deferredBegins.registerHandlers(handlers, committer);
        var statuses = new TransactionStatusReader(catalog, tablets, labels, transactions, history);
        new TwoPhaseCommands(nodes, transactionCommands, statuses).registerHandlers(handlers);
        var users = new UserRegistry(store);
        users.registerHandlers(handlers);
        var authorizer = new JobAuthorizer(users, catalog);
        var fileLoads = new FileLoadJobs(store, handlers, nodes, transactions, tablets, recycleBin);
        var unusedPartitionRemover =
                new UnusedPartitionRemover(catalog, tablets, transactions, fileLoads::isLoadingTable);
        unusedPartitionRemover.registerHandlers(handlers);
        reaper.addLoaderExemption(fileLoads::isRunning);
        new FileLoadCommands(
                        store, catalog, allocator, transactionCommands, committer, fileLoads, conflicts, authorizer)
                .registerHandlers(handlers);
        allocator.registerHandlers(handlers);
        new ReplicaMoves(store, nodes, tablets, feed).registerHandlers(handlers);
        new MembershipCommands(nodes, catalog, tablets).registerHandlers(handlers);
        new FeatureLevelCommands(store, nodes, catalog).registerHandlers(handlers);
        new SchemaChanges(catalog, nodes, feed, allocator, removals).registerHandlers(handlers);
        var routineLoads = new RoutineLoadJobs(store, catalog);
        routineLoads.registerHandlers(handlers, transactions, committer, deferredBegins, authorizer);
        var backupJobs = new BackupJobs(store, handlers, catalog, tablets, authorizer);
        new BackupCommands(
                        store,
                        catalog,
                        tablets,
                        processor.getLeaderHistory(),
                        labels.getBackups(),
                        history,
                        removals,
                        routineLoads,
                        backupJobs)
                .registerHandlers(handlers);
        new RestoreCommands(store, catalog, tablets, allocator, labels.getBackups(), routineLoads, backupJobs)
                .registerHandlers(handlers, committer);
        var keyHistory = new KeyHistory(store, catalog, tablets, versionHistory, removals);
        keyHistory.registerHandlers(handlers);
        var rewrites =
                new RewriteCommands(store, tablets, allocator, transactions, committer, removals, backupJobs, feed);
        rewrites.registerHandlers(handlers);
        var splits = new SplitCommands(store, nodes, tablets, allocator, transactions, fileLoads, feed);
        splits.registerHandlers(handlers, committer);
        new TieringCommands(store, handlers, catalog, tablets, versions, nodes, removals, feed).registerTasks(handlers);
        new RemovalCommands(store, catalog, labels, transactions, history, recycleBin, removals, keyHistory)
                .registerHandlers(handlers, committer);
        new PurgeCommands(
                        store,
                        catalog,
                        recycleBin,
                        tablets,
                        transactions,
                        nodes,
                        bindingRecords,
                        removals,
                        viewPartitions::dropPartitions)
                .registerHandlers(handlers);
        handlers.addCommand(
                EraseLoadErrors.class, new LoadErrorEraser(store, history, fileLoads, routineLoads)::eraseErrors);
        new EarlierSnapshotReader(store, catalog, recycleBin, versionHistory, removals).registerHandlers(handlers);
        new ClusterSnapshotReader(store, catalog, nodes, removals, viewGenerations::listRecentCommits)
                .registerHandlers(handlers);
        new EpochRecovery(store, catalog, tablets, versions, transactions, viewPartitions).registerHandlers(handlers);
        new AssignmentReader(
                        store, nodes, catalog, tablets, versions, bindingRecords, removals, config.assignmentPageSize())
                .registerHandlers(handlers);
        new TransactionReader(tablets, labels, transactions, history).registerHandlers(handlers);

        PushRequestService.registerServices(handlers, store, labels, transactions, transactionCommands);
        PreparedPartRepairer.registerTask(handlers, nodes, tablets, transactions);
        StatusReporter.registerService(handlers, nodes, catalog, tablets, feed);
        new UsageServices(store, catalog, tablets, removals).registerHandlers(handlers);
        new PlacementTasks(nodes, catalog, tablets, transactions, feed).registerHandlers(handlers);
        FileLoadScheduler.registerService(handlers, nodes, catalog, fileLoads);
        TaskAssigner.registerService(handlers, routineLoads, nodes);
        RecycleBinExpirer.registerTask(handlers, recycleBin, nodes, tablets);
        SplitPlanner.registerTask(handlers, splits, versionHistory);
        RewritePlanner.registerTasks(handlers, rewrites, catalog, nodes);
        UpgradeFinalizer.registerHandlers(handlers, store, nodes);

        handlers.addLeaderTask(_ -> reaper);
        handlers.addLeaderTask(term -> new OpenTransactionReporter(term.rpc(), nodes, transactions));
        handlers.addLeaderTask(term -> new PartitionExpirer(
                new ExpiryClock(
                        term.environment().wallClock(), nodes, term.getService(HeartbeatTracker.class), versionHistory),
                catalog,
                labels.getBackups(),
                fileLoads::isLoadingTable,
                transactions,
                conflicts));
        handlers.addLeaderTask(term -> new NodeClockRecorder(
                term.environment().wallClock(), store, nodes, term.getService(HeartbeatTracker.class), versionHistory));
        new Standbys(new StandbyContext(
                        store,
                        processor.getLeaderHistory(),
                        nodes,
                        catalog,
                        tablets,
                        recycleBin,
                        allocator,
                        feed,
                        versionHistory,
                        removals,
                        labels,
                        transactions,
                        history,
                        committer,
                        routineLoads,
                        users))
                .registerHandlers(handlers);
        handlers.addLeaderTask(_ -> unusedPartitionRemover);
        handlers.addLeaderTask(
                term -> new ViewRepairPlanner(term, store, nodes, catalog, tablets, removals, viewPartitions));
        handlers.addLeaderTask(term -> new LabelSweeper(labels, catalog, term));
        handlers.addLeaderTask(term -> new ViewFlushPlanner(term, nodes, viewGenerations));
        handlers.addLeaderTask(_ -> nowMillis -> tabletRemover.planRemovals(
                nowMillis - config.tabletRemovalDelay().toMillis()));
        handlers.addLeaderTask(_ -> LeaderTask.ofPages(nowMillis ->
                versionHistory.planExpiry(nowMillis - config.snapshotRetention().toMillis())));
        handlers.addLeaderTask(_ -> LeaderTask.ofPages(nowMillis ->
                history.planExpiry(nowMillis - config.historyRetention().toMillis())));
        return new ClusterState(processor, nodes, catalog, tablets, feed, transactions, viewGenerations);
    }
}
