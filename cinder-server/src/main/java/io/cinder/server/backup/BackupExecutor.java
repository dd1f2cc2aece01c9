package io.cinder.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.backup.RepositoryFiles;
import io.cinder.load.backup.SnapshotDropper;
import io.cinder.load.file.FileSource;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.backup.CreateRepository;
import io.cinder.protocol.backup.DropRepository;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.backup.ListRepositories;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.membership.Feature;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.BackupStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Runs [BackupStatement]s. They need a cluster administrator, because a repository holds the rows of any database of
/// any cluster.
///
/// @param sources takes properties that `cipher` has encrypted
public record BackupExecutor(FileSource.Factory sources, PropertyCipher cipher)
        implements StatementExecutor<BackupStatement> {
    /// A path in normal form, without the characters that a listing takes for wildcards.
    private static final Pattern PATH =
            Pattern.compile("(/(?!\\.\\.?(/|$))[^/*?\\[\\]{}\\\\\\p{Cntrl}]{1,255}+){1,32}+");

    /// Returns whether `path` starts with a slash, and is one that a listing takes literally.
    public static boolean isPlainPath(String path) {
        return PATH.matcher(path).matches();
    }

    @Override
    public StatementResult executeStatement(BackupStatement statement, StatementContext context) {
        context.getAccount().checkClusterAdministrator();
        return switch (statement) {
            case BackupStatement.CreateRepository create -> createRepository(create, context);
            case BackupStatement.DropRepository(String name) -> {
                context.callCoordinator(new DropRepository(UUID.randomUUID(), name));
                yield StatementResult.DONE;
            }
            case BackupStatement.ShowRepositories _ ->
                BackupListings.REPOSITORIES.createResult(
                        context.callCoordinator(new ListRepositories()).repositories());
            case BackupStatement.Backup backup ->
                callWithFiles(
                        backup.repositoryName(),
                        context,
                        files -> new JobSubmitter(context, files).submitBackup(backup));
            case BackupStatement.Restore restore ->
                callWithFiles(
                        restore.repositoryName(),
                        context,
                        files -> new JobSubmitter(context, files).submitRestore(restore));
            case BackupStatement.DropSnapshot drop ->
                callWithFiles(drop.repositoryName(), context, files -> dropSnapshot(drop, files, context));
            case BackupStatement.ShowSnapshots show ->
                callWithFiles(
                        show.repositoryName(),
                        context,
                        files -> BackupListings.SNAPSHOTS
                                .withTimeZone(
                                        context.getSession().getVariables().getTimeZone())
                                .createResult(
                                        Lists.transform(
                                                files.listSnapshotNames(), name -> readSnapshot(files, name, context)),
                                        show.filter()));
            case BackupStatement.ShowJobs show ->
                BackupListings.JOBS
                        .withTimeZone(context.getSession().getVariables().getTimeZone())
                        .createResult(listJobs(show.isRestore(), show.databaseName(), context), show.filter());
            case BackupStatement.CancelJobs cancel -> cancelJobs(cancel, context);
        };
    }

    private StatementResult createRepository(BackupStatement.CreateRepository statement, StatementContext context) {
        context.checkWritable();
        String location = CharMatcher.is('/').trimTrailingFrom(statement.location());
        String prefix = statement.isLocal() ? "file://" : "s3:/";
        if (!location.startsWith(prefix)
                || !isPlainPath(location.substring(prefix.length()))
                || statement.isLocal() != statement.properties().isEmpty()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid repository at '%s': expected %s, and no wildcard or '..' in the path"
                            .formatted(
                                    statement.location(),
                                    statement.isLocal()
                                            ? "file:///absolute/path without PROPERTIES"
                                            : "s3://bucket/path with PROPERTIES"));
        }
        Map<String, String> properties = cipher.encryptValues(statement.properties(), _ -> true);
        try (var files = new RepositoryFiles(sources.openSource(properties), location)) {
            Optional<UUID> existingId = files.findId();
            if (existingId.isEmpty() && statement.isReadOnly()) {
                throw new CinderException(ErrorCode.INVALID_ARGUMENT, "'%s' holds no repository".formatted(location));
            }
            UUID id = existingId.orElseGet(() -> files.writeId(UUID.randomUUID()));
            context.callCoordinator(new CreateRepository(
                    UUID.randomUUID(),
                    new Repository(statement.name(), location, properties, id, statement.isReadOnly())));
        }
        return StatementResult.DONE;
    }

    private static StatementResult dropSnapshot(
            BackupStatement.DropSnapshot statement, RepositoryFiles files, StatementContext context) {
        context.checkWritable();
        Feature.SNAPSHOT_DROPS.checkEnabled(context.readCatalog().featureLevel());
        if (requireNonNull(files.repository()).isReadOnly()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "Repository '%s' is read-only".formatted(statement.repositoryName()));
        }
        for (BackupJobStatus job : context.callCoordinator(new ListBackupJobs()).jobs()) {
            if (job.state() == BackupJobStatus.State.RUNNING
                    && job.location().equals(files.location())
                    && (job.kind() == BackupJobStatus.Kind.BACKUP
                            || job.spec().snapshotName().equals(statement.name()))) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "jobId=%d is using the repository; wait for it, or cancel it".formatted(job.id()));
            }
        }
        context.beginChange();
        long fileCount = new SnapshotDropper(files, context::checkNotCancelled)
                .dropSnapshot(statement.name(), statement.ifExists());
        return new StatementResult.Done(0, "deletedFileCount=" + fileCount);
    }

    private StatementResult callWithFiles(
            String repositoryName, StatementContext context, Function<RepositoryFiles, StatementResult> operation) {
        try (var files = RepositoryFiles.open(
                sources, context.callCoordinator(new ListRepositories()).getRepository(repositoryName))) {
            return operation.apply(files);
        }
    }

    private static BackupListings.Snapshot readSnapshot(RepositoryFiles files, String name, StatementContext context) {
        context.checkNotCancelled();
        try {
            return new BackupListings.Snapshot(name, files.findManifest(name), "OK");
        } catch (CinderException failure) {
            return new BackupListings.Snapshot(name, Optional.empty(), failure.getMessage());
        }
    }

    private static List<BackupJobStatus> listJobs(
            boolean isRestore, @Nullable String statedDatabaseName, StatementContext context) {
        String databaseName = context.resolveDatabaseName(statedDatabaseName);
        BackupJobStatus.Kind kind = isRestore ? BackupJobStatus.Kind.RESTORE : BackupJobStatus.Kind.BACKUP;
        return context.callCoordinator(new ListBackupJobs()).jobs().stream()
                .filter(job -> job.kind() == kind && job.spec().databaseName().equalsIgnoreCase(databaseName))
                .toList();
    }

    /// Counts only the jobs that were cancelled, because one can finish first.
    private static StatementResult cancelJobs(BackupStatement.CancelJobs statement, StatementContext context) {
        List<Long> jobIds = listJobs(statement.isRestore(), statement.databaseName(), context).stream()
                .filter(job -> job.state() == BackupJobStatus.State.RUNNING)
                .map(BackupJobStatus::id)
                .toList();
        String reason = "Cancelled by user '%s'".formatted(context.getAccount().name());
        jobIds.forEach(jobId -> context.callCoordinator(new CancelBackupJob(jobId, reason)));
        long cancelledCount = listJobs(statement.isRestore(), statement.databaseName(), context).stream()
                .filter(job -> jobIds.contains(job.id()) && job.state() == BackupJobStatus.State.CANCELLED)
                .count();
        if (cancelledCount == 0) {
            throw new CinderException(
                    ErrorCode.JOB_NOT_FOUND,
                    "Database '%s' has no running %s"
                            .formatted(
                                    context.resolveDatabaseName(statement.databaseName()),
                                    statement.isRestore() ? "restore" : "backup"));
        }
        return new StatementResult.Done(cancelledCount, "");
    }
}
