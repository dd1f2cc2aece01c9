package io.cinder.load.backup;

import io.cinder.core.runtime.WorkClass;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.TaskActivity;
import io.cinder.load.transaction.TransactionFactory;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.node.NodeContext;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.replica.ReplicaReader;
import java.util.concurrent.CompletableFuture;

/// Starts a node's tasks of backups and restores. It belongs to the event loop.
public record BackupTasks(
        NodeContext node,
        FileSource.Factory sources,
        ReplicaReader replicas,
        RemovedRowFinder removedRowFinder,
        TransactionFactory transactions,
        VerifiedFiles verifiedFiles) {
    public CompletableFuture<FileTaskResult> runTask(FileTask.CopyFiles request, TaskActivity activity) {
        return node.environment()
                .workers()
                .submit(
                        WorkClass.BULK,
                        () -> RepositoryFiles.open(
                                properties -> sources.openSource(properties).bindToTask(activity),
                                request.repository()))
                .thenCompose(files -> new BackupAttempt(
                                this, files.withDropCount(request.dropCount()), activity::checkCancelled)
                        .runTask(request.task())
                        .whenComplete((_, _) -> files.close()));
    }
}
