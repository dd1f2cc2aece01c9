package io.cinder.server.fileload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.format.ChildTable;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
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
import io.cinder.protocol.membership.Feature;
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
import io.cinder.protocol.transaction.WriteTarget;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
        List<TableDescriptor> tables = new ArrayList<>();
        List<FileLoadPlan.DataDescription> descriptions = new ArrayList<>();
        for (FileLoadStatement.DataDescription description : load.descriptions()) {
            Map<String, String> options = properties.resolveOptions(description);
            descriptions.add(new FileLoadPlan.DataDescription(
                    description.patterns(),
                    options,
                    addTables(
                            tables,
                            description.tableName(),
                            options,
                            name -> context.readTable(new QualifiedName(databaseName, name)))));
        }
        TableDescriptor table = tables.getFirst();
        if (tables.size() > 1) {
            Feature.TABLE_WRITES.checkEnabled(context.readCatalog().featureLevel());
        }
        FileLoadSpec.Overwrite overwrite = properties.createOverwrite(load.descriptions(), descriptions, tables);
        for (TableDescriptor target : tables) {
            context.getAccount()
                    .checkPrivilege(FileLoadSpec.getRequiredPrivilege(overwrite), databaseName, target.getName());
        }
        if (!load.sourceProperties().isEmpty()) {
            // The statement makes every node connect to an address of the user's choice.
            context.getAccount().checkClusterAdministrator();
        }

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
                    Lists.transform(tables, TableDescriptor::definition),
                    overwrite == null ? "append" : overwrite.getCanonicalForm(),
                    context.getListingMemory()::addBytes);
            files = plan.limitChangeTimes(source);
        }
        OptionReader.checkOption(
                overwrite == null
                        || plan.inputOptions().stream()
                                .noneMatch(options -> InputOptions.parse(options, InputDialect.NATIVE)
                                        .changes()
                                        .isPartial()),
                "A partial update cannot have the property overwrite, which would discard the omitted columns");
        // The extension of a file can imply its format.
        plan.inputOptions().forEach(options -> JobOptions.checkEnabled(options, context));
        var spec = new FileLoadSpec(
                plan.inputOptions(),
                sourceProperties,
                properties.getMaxFilterRatio(),
                properties.chooseSplitBytes(plan.files()),
                overwrite,
                scope,
                plan.tableIndexes());
        var request = new TransactionRequest(
                databaseName,
                table.getName(),
                label,
                context.getAccount().name(),
                properties.getTimeout(),
                LoadSource.FILE_LOAD);
        BeginTransaction begin = context.callOnEventLoop(
                        () -> CompletableFuture.completedFuture(transactions.createBegin(request, table.id())))
                .addTargets(tables.stream()
                        .skip(1)
                        .map(other -> WriteTarget.of(other.id()))
                        .toList());
        CommittedLoad original = context.callCoordinator(new GetLabelState(table.databaseId(), label, table.id()))
                .load();
        if (original == null) {
            for (int index = 0; index < plan.inputOptions().size(); index++) {
                RowMapping.checkColumnOrder(
                        InputOptions.parse(plan.inputOptions().get(index), InputDialect.NATIVE),
                        tables.get(spec.listTableIndexes(index).getFirst()).definition());
            }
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
                tables);
        context.getSession().getTransaction().recordImmediateChange();
        return original == null ? StatementResult.DONE : StatementResult.ofDuplicate(label, original);
    }

    /// A conflict opens no transaction, so the history does not show it.
    private void sendSubmission(StatementContext context, SubmitFileLoad submission, List<TableDescriptor> tables) {
        try {
            submission
                    .createCommands(
                            context.readCatalog().featureLevel(),
                            tables.stream().anyMatch(table -> table.getSchema().isKeyTable()))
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

    /// Returns the indexes in `tables` of the table and the child tables of a description, and adds those that it
    /// lacks.
    private static List<Integer> addTables(
            List<TableDescriptor> tables,
            String tableName,
            Map<String, String> options,
            Function<String, TableDescriptor> readTable) {
        List<Integer> indexes = new ArrayList<>();
        for (String name : Iterables.concat(
                List.of(tableName), Lists.transform(ChildTable.parseTables(options), ChildTable::tableName))) {
            int index = Iterables.indexOf(tables, table -> table.getName().equalsIgnoreCase(name));
            if (index < 0) {
                index = tables.size();
                tables.add(readTable.apply(name));
            }
            OptionReader.checkOption(
                    !indexes.contains(index), "Table '%s' cannot be its own child table".formatted(name));
            indexes.add(index);
        }
        return indexes;
    }

    private static StatementResult listJobs(
            @Nullable String databaseName,
            Predicate<FileLoadStatus> condition,
            RowFilter filter,
            StatementContext context) {
        DatabaseDescriptor database = context.readDatabase(databaseName);
        UserAccount account = context.getAccount();
        Catalog catalog = context.readCatalog();
        Function<FileLoadStatus, Stream<String>> streamGrantNames =
                job -> job.transaction().listTableIds().stream().map(catalog::getGrantName);
        List<FileLoadStatus> jobs = context.callCoordinator(new ListFileLoads(database.id())).jobs().stream()
                .filter(job -> streamGrantNames
                        .apply(job)
                        .allMatch(name -> account.hasPrivilege(Privilege.LOAD, database.name(), name)))
                .filter(condition)
                .toList();
        return FileLoadListing.createTable(job -> streamGrantNames
                        .apply(job)
                        .allMatch(name -> account.canReadLoadInput(
                                job.transaction().userName(), job.transaction().beginIndex(), database.name(), name)))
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
