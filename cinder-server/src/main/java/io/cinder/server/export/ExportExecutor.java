package io.cinder.server.export;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.system.ThreadPriority;
import io.cinder.format.parquet.ParquetWriter;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileUploads;
import io.cinder.protocol.fileload.SourceScope;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.query.DivisibleResult;
import io.cinder.query.QueryCancellation;
import io.cinder.query.QueryEngine;
import io.cinder.query.QueryResult;
import io.cinder.query.ResultColumn;
import io.cinder.server.export.ExportRequest.StartPart;
import io.cinder.server.export.ExportRequest.UploadedFile;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.ExportStatement;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Runs `INSERT INTO FILES`, and the parts that the exports of other nodes assign to this one. Create it on the event
/// loop.
public final class ExportExecutor implements StatementExecutor<ExportStatement> {
    private final NodeContext node;
    private final QueryEngine engine;
    private final FileSource.Factory sources;
    private final PropertyCipher cipher;
    private final @Nullable Path importDirectory;
    private final QueryExecutor queries;
    private final int writerCount;

    /// By [ExportSpec#storeName], so that a hung store delays only its own exports. An idle pool has no thread, and is
    /// collected.
    private final LoadingCache<String, Executor> writersByStore =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(this::createWriterPool));

    private final Counter writtenBytes;

    /// @param sources takes properties that `cipher` has encrypted
    public ExportExecutor(
            NodeContext node,
            QueryEngine engine,
            QueryExecutor queries,
            FileSource.Factory sources,
            PropertyCipher cipher,
            @Nullable Path importDirectory,
            PrometheusRegistry registry) {
        this.node = node;
        this.engine = engine;
        this.queries = queries;
        this.sources = sources;
        this.cipher = cipher;
        this.importDirectory = importDirectory;
        writerCount = Math.ceilDiv(node.environment().workers().getParallelism(WorkClass.QUERY), 2);
        writtenBytes = Counter.builder()
                .name("cinder_export_bytes_total")
                .help("Bytes of Parquet files that this node has written for exports")
                .withoutExemplars()
                .register(registry);
        new PartService(
                node.environment().scheduler(),
                node.rpc(),
                (part, cancellation) -> CompletableFuture.supplyAsync(
                        () -> writePart(part, cancellation),
                        writersByStore.getUnchecked(part.spec().storeName())));
    }

    /// A writer blocks for the store, so it must not occupy a worker.
    private Executor createWriterPool() {
        var pool = new ThreadPoolExecutor(
                writerCount,
                writerCount,
                /* keepAliveTime= */ 1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("export-", 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    @Override
    public StatementResult executeStatement(ExportStatement statement, StatementContext context) {
        Feature.EXPORTS.checkEnabled(context.readCatalog().featureLevel());
        ExportProperties properties = ExportProperties.parse(statement.properties());
        var spec = new ExportSpec(
                UUID.randomUUID().toString(),
                properties.directoryUri(),
                properties.getStoreName(),
                cipher.encryptValues(properties.sourceProperties(), _ -> true),
                authorizePath(properties, context),
                properties.codec(),
                properties.targetFileBytes());
        context.beginAudit();
        QueryResult result = queries.openResult(statement.query(), context, /* storesResult= */ false, Set.of());
        ParquetWriter.checkColumnNames(Lists.transform(result.getColumns(), ResultColumn::name));
        try (FileSource source = openSource(spec);
                var directory = new ExportDirectory(spec, source, context::isCancelledOrTimedOut)) {
            FileUploads uploads =
                    spec.bindSource(source, context::isCancelledOrTimedOut).getUploads();
            var writer = new PartWriter(spec, uploads, 0, result.getColumns());
            Optional<DivisibleResult> divisible = properties.isSingleFile() ? Optional.empty() : result.divideResult();
            List<UploadedFile> files = divisible.isPresent()
                    ? writeOnReplicas(spec, divisible.get(), context)
                    : countBytes(writer.writeRows(result));
            files = files.isEmpty() ? List.of(writer.writeEmptyFile()) : files;
            context.checkNotCancelled();
            directory.publishFiles(files);
            return new StatementResult.Done(
                    files.stream().mapToLong(UploadedFile::rowCount).sum(),
                    "fileCount=%d sizeBytes=%d snapshot=%d"
                            .formatted(files.size(), sumBytes(files), result.getSnapshotIndex()));
        } catch (IOException | UncheckedIOException failure) {
            context.checkNotCancelled();
            throw createWriteError(spec, failure);
        }
    }

    /// A user may write where it may load from.
    private SourceScope authorizePath(ExportProperties properties, StatementContext context) {
        UserAccount account = context.getAccount();
        if (importDirectory == null
                || account.isClusterAdministrator()
                || !properties.sourceProperties().isEmpty()) {
            account.checkClusterAdministrator();
            return SourceScope.CLUSTER;
        }
        Path path = importDirectory
                .toAbsolutePath()
                .normalize()
                .relativize(Path.of(properties.directoryUri().substring("file://".length()))
                        .normalize());
        String databaseName = path.getName(0).toString();
        String tableName = path.getNameCount() > 1 ? path.getName(1).toString() : Grant.ALL;
        if (databaseName.isEmpty()
                || databaseName.equals("..")
                || !account.hasPrivilege(Privilege.LOAD, databaseName, tableName)) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: user '%s' may export only to the directory DATABASE/TABLE under the import directory, with LOAD on that table or database"
                            .formatted(account.name()));
        }
        // Grants ignore the letter case, but directories do not.
        String createdDatabaseName = context.readDatabase(databaseName).name();
        return account.hasPrivilege(Privilege.LOAD, databaseName, Grant.ALL)
                ? new SourceScope(createdDatabaseName, Grant.ALL)
                : new SourceScope(
                        createdDatabaseName,
                        context.readCatalog().getTable(databaseName, tableName).getName());
    }

    private List<UploadedFile> writeOnReplicas(ExportSpec spec, DivisibleResult rows, StatementContext context) {
        Scheduler scheduler = node.environment().scheduler();
        var nodes = new PartDispatcher.Nodes() {
            @Override
            public Optional<Address> findAddress(NodeId nodeId) {
                return node.metadata().findCachedNode(nodeId).map(NodeDescriptor::address);
            }

            @Override
            public boolean isHealthy(NodeId nodeId) {
                return node.peerHealth().isHealthy(nodeId);
            }
        };
        var whole = new StartPart(spec, 0, rows, context.getAccount().name(), context.getRemainingTime());
        var dispatcher = new PartDispatcher(scheduler, node.rpc(), nodes, whole, writerCount);
        try {
            return context.callOnEventLoop(dispatcher::start);
        } catch (CinderException failure) {
            scheduler.execute(() -> dispatcher.failExport(failure));
            throw failure;
        }
    }

    private List<UploadedFile> writePart(StartPart part, QueryCancellation cancellation) {
        ThreadPriority.lowerForQueries();
        ExportSpec spec = part.spec();
        try (FileSource source = openSource(spec);
                QueryResult result = engine.executePart(part.rows(), part.user(), part.timeout(), cancellation)) {
            FileUploads uploads =
                    spec.bindSource(source, cancellation::isCancelled).getUploads();
            if (!uploads.isUploadReachable(spec.getMarkerUri())) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Another export has finished in the directory '%s', or the nodes do not share it; mount it on all of them, or set single=true"
                                .formatted(spec.directoryUri()));
            }
            return countBytes(new PartWriter(spec, uploads, part.partIndex(), result.getColumns()).writeRows(result));
        } catch (IOException failure) {
            throw createWriteError(spec, failure);
        }
    }

    private FileSource openSource(ExportSpec spec) {
        return sources.openSource(spec.sourceProperties()).restrictToScope(spec.scope());
    }

    private List<UploadedFile> countBytes(List<UploadedFile> files) {
        writtenBytes.inc(sumBytes(files));
        return files;
    }

    private static long sumBytes(List<UploadedFile> files) {
        return files.stream().mapToLong(UploadedFile::sizeBytes).sum();
    }

    private static CinderException createWriteError(ExportSpec spec, Exception failure) {
        return new CinderException(
                ErrorCode.SOURCE_UNAVAILABLE,
                "Cannot write to '%s': %s".formatted(spec.directoryUri(), failure),
                failure);
    }
}
