package io.cinder.server.routine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.ChildTable;
import io.cinder.format.InputPlan;
import io.cinder.format.OptionReader;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.kafka.RegistrySettings;
import io.cinder.load.routine.EventEncoder;
import io.cinder.load.routine.EventLog;
import io.cinder.load.routine.FieldTypeCheck;
import io.cinder.load.routine.JobDefaults;
import io.cinder.load.routine.JobExpressions;
import io.cinder.load.routine.JobTables;
import io.cinder.load.transform.RowMapping;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.AlterRoutineLoad;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.ListRoutineLoads.JobStatus;
import io.cinder.protocol.routine.ListSkippedRecords;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.RoutineLoadJob.State;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SetRoutineLoadState;
import io.cinder.protocol.routine.SkippedRecord;
import io.cinder.protocol.user.Privilege;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.JobOptions;
import io.cinder.server.sql.ResultTable;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.QualifiedName;
import io.cinder.sql.statement.RoutineLoadStatement;
import io.cinder.sql.statement.RowFilter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs [RoutineLoadStatement]s. `CREATE` and `ALTER` make the servers connect to an address, so they need ADMIN
/// on the table. The others need LOAD.
public final class RoutineLoadExecutor implements StatementExecutor<RoutineLoadStatement> {
    private static final Logger LOG = LoggerFactory.getLogger(RoutineLoadExecutor.class);
    /// The name becomes part of a consumer group's name and of metric labels.
    private static final Pattern JOB_NAME = Pattern.compile("[\\w-]{1,128}");
    private static final ResultTable<SkippedRecord> SKIPPED_RECORDS = new ResultTable<SkippedRecord>()
            .addNumber("Partition", SkippedRecord::partition)
            .addNumber("Offset", SkippedRecord::offset)
            .addText("Column", SkippedRecord::column)
            .addText("Value", SkippedRecord::value)
            .addText("Cause", SkippedRecord::cause);
    private static final ResultTable<Map.Entry<Integer, Long>> NEXT_OFFSETS = new ResultTable<
                    Map.Entry<Integer, Long>>()
            .addNumber("Partition", Map.Entry::getKey)
            .addNumber("NextOffset", Map.Entry::getValue);

    private final EventLog.Connector connector;
    private final PropertyCipher cipher;

    public RoutineLoadExecutor(EventLog.Connector connector, PropertyCipher cipher) {
        this.connector = connector;
        this.cipher = cipher;
    }

    @Override
    public StatementResult executeStatement(RoutineLoadStatement statement, StatementContext context) {
        return switch (statement) {
            case RoutineLoadStatement.Create create -> createJob(create, context);
            case RoutineLoadStatement.Alter alter -> alterJob(alter, context);
            case RoutineLoadStatement.Pause(QualifiedName job) -> setState(job, State.PAUSED, context);
            case RoutineLoadStatement.Resume(QualifiedName job) -> setState(job, State.RUNNING, context);
            case RoutineLoadStatement.Stop(QualifiedName job) -> setState(job, State.STOPPED, context);
            case RoutineLoadStatement.Show show -> showJobs(show, context);
            case RoutineLoadStatement.ShowErrors(QualifiedName job, RowFilter filter) ->
                showErrors(readJob(job, context), filter, context);
            case RoutineLoadStatement.ShowOffsets(QualifiedName job, RowFilter filter) ->
                NEXT_OFFSETS.createResult(
                        List.copyOf(readJob(job, context)
                                .status()
                                .offsets()
                                .getOffsets()
                                .entrySet()),
                        filter);
        };
    }

    private StatementResult createJob(RoutineLoadStatement.Create statement, StatementContext context) {
        String tableDatabase = statement.table().databaseName();
        String databaseName = context.resolveDatabaseName(
                statement.job().databaseName() != null ? statement.job().databaseName() : tableDatabase);
        if (!JOB_NAME.matcher(statement.job().name()).matches()
                || (tableDatabase != null && !tableDatabase.equalsIgnoreCase(databaseName))) {
            throw RoutineLoadProperties.createError(
                    "A routine load is in the database of its table, and its name has 1 to 128 letters, digits, _ or -");
        }
        context.getAccount()
                .checkPrivilege(Privilege.ADMIN, databaseName, statement.table().name());
        TableDescriptor table = context.readTable(
                new QualifiedName(databaseName, statement.table().name()));
        Map<String, String> sourceProperties = encryptSecrets(statement.settings());
        StartProperties start = StartProperties.extractFrom(sourceProperties);
        RoutineLoadSpec spec = RoutineLoadProperties.parseSpec(
                JobDefaults.addCurrentDefaults(normalizeProperties(statement.settings())), sourceProperties);
        JobOptions.checkEnabled(spec.properties(), context);
        spec = JobTables.resolveNames(context.readCatalog(), table, spec);
        RowMapping mapping = EventEncoder.createMapping(
                        spec, List.of(), readDefinitions(table, spec, context), Instant.now())
                .checkRounding();
        RowMapping.checkColumnOrder(mapping.getInputPlan().getOptions(), table.definition());
        StartTimeParser timeParser = createTimeParser(mapping, context);
        OffsetRequest offsets = start.resolveOffsets(
                connect(spec, context), spec, timeParser, /* defaultReplacesStored= */ false, context);
        context.callCoordinator(new CreateRoutineLoad(
                UUID.randomUUID(),
                table.id(),
                statement.job().name(),
                context.getAccount().name(),
                spec,
                offsets));
        LOG.info(
                "user={} created routineLoad={}.{} with start={}",
                context.getAccount().name(),
                databaseName,
                statement.job().name(),
                start);
        return StatementResult.DONE;
    }

    private StatementResult alterJob(RoutineLoadStatement.Alter statement, StatementContext context) {
        VisibleJob current = readJob(statement.job(), context);
        context.getAccount()
                .checkPrivilege(
                        Privilege.ADMIN, current.databaseName(), current.table().getName());
        Map<String, String> sourceChanges = encryptSecrets(statement.settings());
        StartProperties start = StartProperties.extractFrom(sourceChanges);
        if (!start.offsetsByPartition().isEmpty()) {
            // As in Doris, the list selects the partitions to reset, not those to consume.
            sourceChanges.remove(RoutineLoadProperties.PARTITIONS);
        }
        RoutineLoadSpec previous = current.getJob().spec();
        KafkaSettings.checkPasswordRestated(previous.sourceProperties(), sourceChanges);
        RoutineLoadSpec spec = RoutineLoadProperties.parseSpec(
                JobDefaults.applyChanges(previous.properties(), normalizeProperties(statement.settings())),
                mergeProperties(previous.sourceProperties(), sourceChanges));
        JobOptions.checkEnabled(spec.properties(), context);
        spec = ChildTable.isStated(normalizeProperties(statement.settings()))
                ? JobTables.resolveNames(context.readCatalog(), current.table(), spec)
                : spec.withChildTableIds(previous.childTableIds());
        RowMapping mapping = EventEncoder.createMapping(
                        spec,
                        current.getJob().columnNames(),
                        readDefinitions(current.table(), spec, context),
                        Instant.now())
                .checkRounding();
        FieldTypeCheck.checkFields(
                mapping,
                current.getJob().columnTypes(),
                normalizeProperties(statement.settings()).keySet());
        StartTimeParser timeParser = createTimeParser(mapping, context);
        OffsetRequest offsets = start.isStated() || !sourceChanges.isEmpty()
                ? start.resolveOffsets(
                        connect(spec, context), spec, timeParser, /* defaultReplacesStored= */ true, context)
                : null;
        context.callCoordinator(new AlterRoutineLoad(
                UUID.randomUUID(),
                current.getJob().epoch(),
                context.getAccount().name(),
                spec,
                offsets));
        LOG.info(
                "user={} altered routineLoad={}.{} with start={}",
                context.getAccount().name(),
                current.databaseName(),
                current.getJob().name(),
                start);
        return StatementResult.DONE;
    }

    /// Returns `table` and the child tables of `spec`, if the user may load those.
    private static List<TableDefinition> readDefinitions(
            TableDescriptor table, RoutineLoadSpec spec, StatementContext context) {
        JobTables target = JobTables.resolveIds(context.readCatalog(), table, spec);
        target.tables()
                .forEach(each ->
                        context.getAccount().checkPrivilege(Privilege.LOAD, target.databaseName(), each.getName()));
        return target.listDefinitions();
    }

    private Map<String, String> encryptSecrets(RoutineLoadStatement.Settings settings) {
        return cipher.encryptValues(
                RegistrySettings.extractCredentials(settings.sourceProperties()), KafkaSettings::isSecret);
    }

    private static Map<String, String> normalizeProperties(RoutineLoadStatement.Settings settings) {
        return JobExpressions.expandComments(OptionReader.normalizeNames(settings.properties()));
    }

    private static StartTimeParser createTimeParser(RowMapping mapping, StatementContext context) {
        InputPlan plan = mapping.getInputPlan();
        return new StartTimeParser(
                plan.getCaster(),
                plan.getOptions().timeZone() != null,
                context.getSession().getVariables().getTimeZone());
    }

    private static StatementResult setState(QualifiedName name, State state, StatementContext context) {
        context.callCoordinator(new SetRoutineLoadState(
                UUID.randomUUID(),
                readJob(name, context).getJob().getId(),
                state,
                context.getAccount().name()));
        return StatementResult.DONE;
    }

    private StatementResult showJobs(RoutineLoadStatement.Show show, StatementContext context) {
        List<VisibleJob> jobs = show.jobName() != null && !show.includesStopped()
                ? List.of(readJob(new QualifiedName(show.databaseName(), show.jobName()), context))
                : readJobs(show.databaseName(), show.jobName(), context).stream()
                        .filter(job -> show.includesStopped() || job.getJob().isActive())
                        .toList();
        return RoutineLoadListing.createResult(jobs, spec -> connect(spec, context), show.filter(), context);
    }

    private static StatementResult showErrors(VisibleJob job, RowFilter filter, StatementContext context) {
        if (!job.showsValues()) {
            Catalog catalog = context.readCatalog();
            job.getJob()
                    .listTableIds()
                    .forEach(tableId -> context.getAccount()
                            .checkPrivilege(Privilege.SELECT, job.databaseName(), catalog.getGrantName(tableId)));
        }
        return SKIPPED_RECORDS.createResult(
                context.callCoordinator(new ListSkippedRecords(job.getJob().getId()))
                        .records(),
                filter);
    }

    /// Returns the newest job with a name. Only that one can be active.
    private static VisibleJob readJob(QualifiedName name, StatementContext context) {
        List<VisibleJob> jobs = readJobs(name.databaseName(), name.name(), context);
        if (jobs.isEmpty()) {
            throw new CinderException(
                    ErrorCode.JOB_NOT_FOUND,
                    "Unknown routine load '%s', or no LOAD privilege on its table".formatted(name.name()));
        }
        return jobs.getLast();
    }

    private static List<VisibleJob> readJobs(
            @Nullable String databaseName, @Nullable String jobName, StatementContext context) {
        DatabaseDescriptor database = context.readDatabase(databaseName);
        List<JobStatus> statuses = context.callCoordinator(new ListRoutineLoads(database.id(), jobName))
                .jobs();
        Catalog catalog = context.readCatalog();
        return statuses.stream()
                .filter(status -> jobName == null || status.job().name().equalsIgnoreCase(jobName))
                .flatMap(status -> catalog
                        .findTable(status.job().tableId())
                        .map(table -> new VisibleJob(
                                database.name(),
                                table,
                                status,
                                status.job().listTableIds().stream()
                                        .allMatch(tableId -> context.getAccount()
                                                .canReadLoadInput(
                                                        status.job().userName(),
                                                        status.job().ownerIndex(),
                                                        database.name(),
                                                        catalog.getGrantName(tableId)))))
                        .stream())
                .filter(job -> context.getAccount()
                        .hasPrivilege(
                                Privilege.LOAD, database.name(), job.table().getName()))
                .toList();
    }

    private EventLog connect(RoutineLoadSpec spec, StatementContext context) {
        EventLog log = connector.connect(spec);
        context.addCleanupAction(log::close);
        return log;
    }

    private static Map<String, String> mergeProperties(Map<String, String> previous, Map<String, String> changes) {
        Map<String, String> merged = new TreeMap<>(previous);
        merged.putAll(changes);
        return merged;
    }
}
