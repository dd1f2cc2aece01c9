package io.cinder.server.tiering;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.OptionReader;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.TaskActivity;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.tiering.ListStoragePolicies;
import io.cinder.protocol.tiering.StorageDdl;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.protocol.tiering.StorageResource;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.ResultTable;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.RowFilter;
import io.cinder.sql.statement.StorageStatement;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Runs [StorageStatement]s. They need a cluster administrator, because a resource holds the rows of any table.
///
/// @param sources takes properties that `cipher` has encrypted
public record StorageExecutor(FileSource.Factory sources, PropertyCipher cipher)
        implements StatementExecutor<StorageStatement> {
    /// An object in each resource, by which a changed endpoint is known to lead to the same files.
    private static final String MARKER_NAME = "/resource";

    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(30);

    private record ResourceItem(StorageResource resource, String name, String value) {}

    private record PolicyTable(String policyName, String databaseName, String tableName) {}

    @Override
    public StatementResult executeStatement(StorageStatement statement, StatementContext context) {
        context.getAccount().checkClusterAdministrator();
        Catalog catalog = context.readCatalog();
        Feature.REMOTE_STORAGE.checkEnabled(catalog.featureLevel());
        ListStoragePolicies.Response current = context.callCoordinator(new ListStoragePolicies());
        UUID requestId = UUID.randomUUID();
        return switch (statement) {
            case StorageStatement.CreateResource create ->
                create.ifNotExists() && current.findResource(create.name()).isPresent()
                        ? StatementResult.DONE
                        : runCommand(
                                new StorageDdl.CreateResource(
                                        requestId, createResource(create, current, context), create.ifNotExists()),
                                context);
            case StorageStatement.AlterResource(String name, Map<String, String> changes) -> {
                StorageResource resource = current.getResource(name);
                yield runCommand(
                        new StorageDdl.AlterResource(
                                requestId, resource.id(), alterProperties(resource, changes, context)),
                        context);
            }
            case StorageStatement.DropResource(String name, boolean ifExists) ->
                runCommand(new StorageDdl.DropResource(requestId, name, ifExists), context);
            case StorageStatement.CreatePolicy(String name, boolean ifNotExists, Map<String, String> properties) -> {
                String resourceName = StorageProperties.removeRequired(properties, "storage_resource");
                yield runCommand(
                        new StorageDdl.CreatePolicy(
                                requestId,
                                name,
                                resourceName,
                                StorageProperties.parseCooldownTtl(properties),
                                ifNotExists),
                        context);
            }
            case StorageStatement.AlterPolicy(String name, Map<String, String> properties) ->
                runCommand(
                        new StorageDdl.AlterPolicy(requestId, name, StorageProperties.parseCooldownTtl(properties)),
                        context);
            case StorageStatement.DropPolicy(String name, boolean ifExists) ->
                runCommand(new StorageDdl.DropPolicy(requestId, name, ifExists), context);
            case StorageStatement.ShowResources(RowFilter filter) -> showResources(current, filter);
            case StorageStatement.ShowPolicies(RowFilter filter) ->
                new ResultTable<StoragePolicy>()
                        .addText("PolicyName", StoragePolicy::name)
                        .addText("Type", _ -> "STORAGE")
                        .addText(
                                "StorageResource",
                                policy ->
                                        current.getResource(policy.resourceId()).name())
                        .addNumber("CooldownTtl", policy -> policy.cooldownTtl().toSeconds())
                        .createResult(current.policies(), filter);
            case StorageStatement.ShowPolicyTables show -> showPolicyTables(catalog, show.name());
        };
    }

    private static StatementResult runCommand(StorageDdl command, StatementContext context) {
        context.callCoordinator(command);
        return StatementResult.DONE;
    }

    /// The random directory keeps clusters with the same bucket and path from each other's files.
    private StorageResource createResource(
            StorageStatement.CreateResource statement, ListStoragePolicies.Response current, StatementContext context) {
        if (current.findResource(statement.name()).isPresent()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Resource '%s' already exists".formatted(statement.name()));
        }
        Map<String, String> properties = StorageProperties.normalizeResource(statement.properties());
        String location = StorageProperties.removeLocation(properties) + "/" + UUID.randomUUID();
        var resource = new StorageResource(
                0, statement.name(), location, cipher.encryptValues(properties, StorageProperties::isSecret));
        checkStore(resource, /* isNew= */ true, context);
        return resource;
    }

    private Map<String, String> alterProperties(
            StorageResource resource, Map<String, String> stated, StatementContext context) {
        Map<String, String> changes = StorageProperties.normalizeResource(stated);
        StorageProperties.checkAlterable(changes);
        Map<String, String> properties = new TreeMap<>(resource.properties());
        properties.putAll(cipher.encryptValues(changes, StorageProperties::isSecret));
        changes.forEach(
                (name, value) -> properties.computeIfPresent(name, (_, stored) -> value.isEmpty() ? null : stored));
        checkStore(
                new StorageResource(resource.id(), resource.name(), resource.location(), properties),
                /* isNew= */ false,
                context);
        return properties;
    }

    /// Lists, writes and reads the marker, so that wrong credentials fail now and not when rows are due.
    private void checkStore(StorageResource resource, boolean isNew, StatementContext context) {
        context.checkWritable();
        OptionReader.checkOption(
                resource.properties().containsKey("s3.endpoint"), "The property 's3.endpoint' is required");
        long startNanos = System.nanoTime();
        String uri = resource.location() + MARKER_NAME;
        try (FileSource source = sources.openSource(resource.properties())
                .bindToTask(new TaskActivity(() ->
                        context.isCancelledOrTimedOut() || System.nanoTime() - startNanos > CHECK_TIMEOUT.toNanos()))) {
            if (source.listFiles(uri, 1).isEmpty() && !isNew) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "With these properties, the store lacks '%s', and so the files of resource '%s'"
                                .formatted(uri, resource.name()));
            }
            byte[] contents = resource.name().getBytes(UTF_8);
            source.writeFile(uri, contents);
            source.readRange(new SourceFile(uri, contents.length, ""), 0, ByteBuffer.allocate(contents.length));
            source.getUploads().discardUploads(resource.location() + "/", _ -> false);
        } catch (IOException failure) {
            context.checkNotCancelled();
            throw new CinderException(
                    ErrorCode.SOURCE_UNAVAILABLE,
                    "Cannot access '%s': %s"
                            .formatted(
                                    uri,
                                    failure instanceof InterruptedIOException
                                            ? "no answer within timeoutSeconds=" + CHECK_TIMEOUT.toSeconds()
                                            : failure.getMessage()),
                    failure);
        }
    }

    private static StatementResult showResources(ListStoragePolicies.Response current, RowFilter filter) {
        List<ResourceItem> items = new ArrayList<>();
        for (StorageResource resource : current.resources()) {
            items.add(new ResourceItem(resource, "location", resource.location()));
            resource.properties()
                    .forEach((name, value) -> items.add(new ResourceItem(
                            resource,
                            name,
                            StorageProperties.isSecret(name) ? StorageProperties.HIDDEN_VALUE : value)));
        }
        return new ResultTable<ResourceItem>()
                .addText("Name", item -> item.resource().name())
                .addText("ResourceType", _ -> "s3")
                .addText("Item", ResourceItem::name)
                .addText("Value", ResourceItem::value)
                .createResult(items, filter);
    }

    private static StatementResult showPolicyTables(Catalog catalog, @Nullable String policyName) {
        List<PolicyTable> tables = catalog.tables().stream()
                .flatMap(table -> StoragePolicy.findName(table.definition())
                        .filter(name -> policyName == null || name.equalsIgnoreCase(policyName))
                        .map(name -> new PolicyTable(name, catalog.getDatabaseName(table), table.getName()))
                        .stream())
                .toList();
        return new ResultTable<PolicyTable>()
                .addText("PolicyName", PolicyTable::policyName)
                .addText("Database", PolicyTable::databaseName)
                .addText("Table", PolicyTable::tableName)
                .addText("Partitions", _ -> "ALL")
                .createResult(tables);
    }
}
