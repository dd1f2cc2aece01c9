package io.cinder.server.backup;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.load.backup.DropLog;
import io.cinder.load.backup.RepositoryFiles;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.SubmitBackup;
import io.cinder.protocol.backup.SubmitRestore;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.server.sql.DdlExecutor;
import io.cinder.server.sql.InformationSchema;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.BackupStatement;
import io.cinder.sql.statement.QualifiedName;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Runs one `BACKUP SNAPSHOT` or `RESTORE SNAPSHOT`. The job belongs to the coordinator, and does not depend on this
/// node.
record JobSubmitter(StatementContext context, RepositoryFiles files) {
    /// The name is part of a path.
    private static final Pattern SNAPSHOT_NAME = Pattern.compile("[A-Za-z0-9][-\\w]{0,127}");

    private static final String TIMEOUT = "timeout";
    private static final String REPLICA_COUNT = "replication_num";
    private static final int DEFAULT_TIMEOUT_SECONDS = 86_400;
    private static final int MAX_TIMEOUT_SECONDS = 7 * 86_400;

    StatementResult submitBackup(BackupStatement.Backup statement) {
        BackupJobSpec spec =
                createSpec(statement.snapshot(), statement.repositoryName(), statement.properties(), List.of(TIMEOUT));
        Catalog catalog = context.readCatalog();
        DatabaseId databaseId = catalog.getDatabase(spec.databaseName()).id();
        Stream<TableDescriptor> tables = statement.tableNames().isEmpty()
                ? catalog.tables().stream()
                        .filter(table -> table.databaseId().equals(databaseId)
                                && StagingTable.findTimeout(table.getName()).isEmpty())
                : statement.tableNames().stream().map(name -> catalog.getTable(spec.databaseName(), name));
        files.checkSnapshotAbsent(spec.snapshotName());
        long dropCount = new DropLog(files).readFinishedCount();
        if (dropCount > 0) {
            Feature.SNAPSHOT_DROPS.checkEnabled(catalog.featureLevel());
        }
        context.callCoordinator(new SubmitBackup(
                UUID.randomUUID(),
                spec.withDropCount(dropCount),
                tables.map(TableDescriptor::id).distinct().toList()));
        if (statement.tableNames().isEmpty()
                && catalog.views().stream().anyMatch(view -> view.databaseId().equals(databaseId))) {
            return context.reportWarning("The backup omits the database's views; save their SHOW CREATE VIEW");
        }
        return StatementResult.DONE;
    }

    StatementResult submitRestore(BackupStatement.Restore statement) {
        BackupJobSpec spec = createSpec(
                statement.snapshot(),
                statement.repositoryName(),
                statement.properties(),
                List.of(TIMEOUT, REPLICA_COUNT));
        if (spec.databaseName().equalsIgnoreCase(InformationSchema.NAME)) {
            throw new CinderException(ErrorCode.ACCESS_DENIED, "Access denied: information_schema is read-only");
        }
        SnapshotManifest manifest = files.findManifest(spec.snapshotName())
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Repository '%s' has no snapshot '%s'".formatted(spec.repositoryName(), spec.snapshotName())));
        FeatureLevel.checkEnabled(
                context.readCatalog().featureLevel(),
                manifest.featureLevel(),
                "Snapshot '%s'".formatted(spec.snapshotName()));
        List<BackupStatement.RestoredTable> names = statement.tables().isEmpty()
                ? Lists.transform(manifest.getTableNames(), name -> new BackupStatement.RestoredTable(name, name))
                : statement.tables();

        Map<TableId, SnapshotManifest.Table> tables = new LinkedHashMap<>();
        for (BackupStatement.RestoredTable name : names) {
            SnapshotManifest.Table table = getTable(manifest, name.name());
            int replicaCount = parseNumber(
                    statement.properties(), REPLICA_COUNT, table.definition().replicaCount(), Integer.MAX_VALUE);
            if (tables.put(table.id(), table.withDefinition(name.newName(), replicaCount)) != null) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT, "Table '%s' is listed twice".formatted(name.name()));
            }
        }
        context.callCoordinator(new SubmitRestore(
                UUID.randomUUID(),
                spec,
                manifest.withTables(List.copyOf(tables.values())),
                DdlExecutor.createLabelChoice(statement.labels(), context)));
        return StatementResult.DONE;
    }

    private static SnapshotManifest.Table getTable(SnapshotManifest manifest, String name) {
        return manifest.tables().stream()
                .filter(table -> table.definition().name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TABLE_NOT_FOUND,
                        "The snapshot has no table '%s', but only %s".formatted(name, manifest.getTableNames())));
    }

    private BackupJobSpec createSpec(
            QualifiedName snapshot, String repositoryName, Map<String, String> properties, List<String> propertyNames) {
        if (!SNAPSHOT_NAME.matcher(snapshot.name()).matches()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A snapshot name has up to 128 letters, digits, '_' and '-', and starts with a letter or digit");
        }
        for (String name : properties.keySet()) {
            if (!propertyNames.contains(name)) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "Unknown property '%s': expected one of %s".formatted(name, propertyNames));
            }
        }
        return new BackupJobSpec(
                context.resolveDatabaseName(snapshot.databaseName()),
                snapshot.name(),
                repositoryName,
                context.getAccount().name(),
                Duration.ofSeconds(parseNumber(properties, TIMEOUT, DEFAULT_TIMEOUT_SECONDS, MAX_TIMEOUT_SECONDS)));
    }

    private static int parseNumber(Map<String, String> properties, String name, int defaultValue, int maxValue) {
        String text = properties.getOrDefault(name, Integer.toString(defaultValue));
        Integer value = Ints.tryParse(text);
        if (value == null || value < 1 || value > maxValue) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "%s must be from 1 to %d, but is '%s'".formatted(name, maxValue, text));
        }
        return value;
    }
}
