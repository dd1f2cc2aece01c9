package io.cinder.server.fileload;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.load.file.FileLoadPlan;
import io.cinder.load.file.FileSource;
import io.cinder.load.transaction.TransactionFactory;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.load.transform.RowMapping;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.ListFileLoads;
import io.cinder.protocol.fileload.SourceScope;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.JobOptions;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.FileLoadStatement;
import io.cinder.sql.statement.QualifiedName;
import io.cinder.sql.statement.RowFilter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs file load statements. The job itself belongs to the coordinator, and does not depend on this node.
public final class FileLoadExecutor implements StatementExecutor<FileLoadStatement> {
    private static final Logger LOG = LoggerFactory.getLogger(FileLoadExecutor.class);

    private final TransactionFactory transactions;
    private final FileSource.Factory sources;
    private final PropertyCipher cipher;
    private final Counter labelConflicts;

    /// @param sources takes properties that `cipher` has encrypted
    public FileLoadExecutor(
            TransactionFactory transactions,
            FileSource.Factory sources,
            PropertyCipher cipher,
            PrometheusRegistry registry) {
        this.transactions = transactions;
        this.sources = sources;
        this.cipher = cipher;
        labelConflicts = Counter.builder()
                .name("cinder_file_load_label_conflicts_total")
                .help("File loads that were refused with LABEL_CONFLICT")
                .withoutExemplars()
                .register(registry);
    }

    @Override
    public StatementResult executeStatement(FileLoadStatement statement, StatementContext context) {
        return switch (statement) {
            case FileLoadStatement.LoadLabel load -> submitJob(load, context);
            case FileLoadStatement.ShowLoad show -> listJobs(show.databaseName(), _ -> true, show.filter(), context);
            case FileLoadStatement.CancelLoad cancel -> cancelJobs(cancel, context);
        };
    }

    private StatementResult submitJob(FileLoadStatement.LoadLabel load, StatementContext context) {
        Label label = Label.parse(load.label().name());
        var properties = new FileLoadProperties(load.properties());
        String databaseName = context.resolveDatabaseName(load.label().databaseName());
        TableDescriptor table = context.readTable(new QualifiedName(databaseName, getTableName(load)));
        FileLoadSpec.Overwrite overwrite = properties.createOverwrite(
                load.descriptions(), table.getSchema().partitioning());
        context.getAccount()
                .checkPrivilege(FileLoadSpec.getRequiredPrivilege(overwrite), databaseName, table.getName());
        if (!load.sourceProperties().isEmpty()) {
            // The statement makes every node connect to an address of the user's choice.
            context.getAccount().checkClusterAdministrator();
        }

        List<FileLoadPlan.DataDescription> descriptions = load.descriptions().stream()
                .map(description -> new FileLoadPlan.DataDescription(
                        description.patterns(), properties.resolveOptions(description)))
                .toList();

        descriptions.forEach(description -> JobOptions.checkEnabled(description.options(), context));
        Map<String, String> sourceProperties = cipher.encryptValues(load.sourceProperties(), _ -> true);

        SourceScope scope = SourceScope.of(
                context.getAccount(), context.readDatabase(databaseName).name(), table.getName());
        FileLoadPlan plan;
        List<InputFile> files;
        try (FileSource source = sources.openSource(sourceProperties)) {
            plan = FileLoadPlan.create(
                    source.restrictToScope(scope),
                    descriptions,
                    table.definition(),
                    overwrite == null ? "append" : "overwrite " + overwrite.partitionKeys(),
                    context.getListingMemory()::addBytes);
            files = plan.limitChangeTimes(source);
        }
        var spec = new FileLoadSpec(
                plan.inputOptions(),
                sourceProperties,
                properties.getMaxFilterRatio(),
                properties.chooseSplitBytes(plan.files()),
                overwrite,
                scope);
        var request = new TransactionRequest(
                databaseName,
                table.getName(),
                label,
                context.getAccount().name(),
                properties.getTimeout(),
                LoadSource.FILE_LOAD);
        BeginTransaction begin = context.callOnEventLoop(
                () -> CompletableFuture.completedFuture(transactions.createBegin(request, table.id())));
        CommittedLoad original = context.callCoordinator(new GetLabelState(table.databaseId(), label, table.id()))
                .load();
        if (original == null) {
            plan.inputOptions()
                    .forEach(options -> RowMapping.checkColumnOrder(
                            InputOptions.parse(options, InputDialect.NATIVE), table.definition()));
        }
        sendSubmission(
                context,
                new SubmitFileLoad(
                        UUID.randomUUID(),
                        begin,
                        spec,
                        files,
                        plan.computeVersion2Fingerprint(),
                        plan.fingerprint(),
                        null),
                table);
        context.getSession().getTransaction().recordImmediateChange();
        return original == null ? StatementResult.DONE : StatementResult.ofDuplicate(label, original);
    }

    /// A conflict opens no transaction, so the history does not show it.
    private void sendSubmission(StatementContext context, SubmitFileLoad submission, TableDescriptor table) {
        try {
            submission
                    .createCommands(
                            context.readCatalog().featureLevel(),
                            table.getSchema().isKeyTable())
                    .forEach(context::callCoordinator);
        } catch (CinderException failure) {
            if (failure.getCode() == ErrorCode.LABEL_CONFLICT) {
                labelConflicts.inc();
                LOG.info(
                        "File load failed: label={} code={}: {}",
                        submission.begin().label(),
                        failure.getCode(),
                        failure.getLogMessage());
            }
            throw failure;
        }
    }

    private static String getTableName(FileLoadStatement.LoadLabel load) {
        String name = load.descriptions().getFirst().tableName();
        if (!load.descriptions().stream()
                .allMatch(description -> description.tableName().equalsIgnoreCase(name))) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A load into several tables is not supported: use one LOAD LABEL for each table");
        }
        return name;
    }

    private static StatementResult listJobs(
            @Nullable String databaseName,
            Predicate<FileLoadStatus> condition,
            RowFilter filter,
            StatementContext context) {
        DatabaseDescriptor database = context.readDatabase(databaseName);
        UserAccount account = context.getAccount();
        Catalog catalog = context.readCatalog();
        Function<FileLoadStatus, String> getGrantName =
                job -> catalog.getGrantName(job.transaction().tableId());
        List<FileLoadStatus> jobs = context.callCoordinator(new ListFileLoads(database.id())).jobs().stream()
                .filter(job -> account.hasPrivilege(Privilege.LOAD, database.name(), getGrantName.apply(job)))
                .filter(condition)
                .toList();
        return FileLoadListing.createTable(job -> account.canReadLoadInput(
                        job.transaction().userName(),
                        job.transaction().beginIndex(),
                        database.name(),
                        getGrantName.apply(job)))
                .withTimeZone(context.getSession().getVariables().getTimeZone())
                .createResult(jobs, filter);
    }

    /// Counts only the jobs that did abort, because a commit can come first.
    private static StatementResult cancelJobs(FileLoadStatement.CancelLoad cancel, StatementContext context) {
        var matches = (StatementResult.Rows) listJobs(
                cancel.databaseName(),
                job -> job.transaction().status() instanceof TransactionRecord.Running,
                cancel.filter(),
                context);
        long cancelledCount = 0;
        while (matches.rows().hasNext()) {
            var id = new TransactionId(
                    (Long) requireNonNull(matches.rows().next().getFirst()));
            context.callCoordinator(new AbortTransaction(
                    id, "Cancelled by user '%s'".formatted(context.getAccount().name())));
            TransactionRecord transaction =
                    context.callCoordinator(new GetTransaction(id)).transaction();
            cancelledCount += transaction != null && transaction.status() instanceof TransactionRecord.Aborted ? 1 : 0;
        }
        if (cancelledCount == 0) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "No running load matches the condition of CANCEL LOAD; SHOW LOAD lists their states");
        }
        return new StatementResult.Done(cancelledCount, "");
    }
}
