package io.cinder.coordinator.tiering;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.tiering.ListStoragePolicies;
import io.cinder.protocol.tiering.StorageDdl;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.protocol.tiering.StorageResource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// The resources and the storage policies. Confined to the event loop.
public final class StoragePolicies {
    private static final SizeLimit OBJECT_COUNT =
            new SizeLimit("The number of resources and storage policies", 256, "drop one");
    private static final SizeLimit DEFINITION_BYTES =
            new SizeLimit("The size in bytes of the name, location and properties", 16 << 10, "shorten them");

    private final StateStore store;
    private final CatalogState catalog;
    private final RemoteFiles files;
    private final StoredCounter resourceIds;
    private final StoredMap<StorageResource> storedResources;
    private final StoredMap<StoragePolicy> storedPolicies;
    private final Map<Long, StorageResource> resources = new TreeMap<>();
    private final Map<String, StoragePolicy> policies = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    StoragePolicies(StateStore store, HandlerRegistry handlers, CatalogState catalog, RemoteFiles files) {
        this.store = store;
        this.catalog = catalog;
        this.files = files;
        resourceIds = store.openCounter("storageResourceId");
        storedResources = store.openMap(RecordType.STORAGE_RESOURCE, StorageResource.class);
        storedPolicies = store.openMap(RecordType.STORAGE_POLICY, StoragePolicy.class);
        storedResources.forEachValue(resource -> resources.put(resource.id(), resource));
        storedPolicies.forEachValue(policy -> policies.put(policy.name(), policy));
        handlers.addDdlCommand(StorageDdl.CreateResource.class, this::createResource);
        handlers.addDdlCommand(StorageDdl.AlterResource.class, this::alterResource);
        handlers.addDdlCommand(StorageDdl.DropResource.class, this::dropResource);
        handlers.addDdlCommand(StorageDdl.CreatePolicy.class, this::createPolicy);
        handlers.addDdlCommand(StorageDdl.AlterPolicy.class, this::alterPolicy);
        handlers.addDdlCommand(StorageDdl.DropPolicy.class, this::dropPolicy);
        handlers.addRead(ListStoragePolicies.class, _ -> listPolicies());
        handlers.addPrecondition(
                CreateTable.class,
                command -> checkTable(
                        command.definition().schema(), command.definition().properties()));
        handlers.addPrecondition(
                SetTableProperties.class,
                command -> catalog.findTable(command.tableId())
                        .ifPresent(table -> checkTable(table.getDescriptor().getSchema(), command.properties())));
    }

    boolean hasResources() {
        return !resources.isEmpty();
    }

    boolean hasResource(long resourceId) {
        return resources.containsKey(resourceId);
    }

    /// Returns the resources from before the current cluster epoch.
    List<Long> listInheritedResourceIds() {
        return resources.keySet().stream()
                .filter(id -> id < store.getEpochBaseId())
                .toList();
    }

    /// A restored table can name a policy that this cluster lacks, and then keeps its rows.
    Optional<StoragePolicy> findPolicy(TableState table) {
        return StoragePolicy.findName(table.getDescriptor().definition())
                .filter(_ -> !table.isMaterializedView())
                .map(policies::get);
    }

    private ListStoragePolicies.Response listPolicies() {
        return new ListStoragePolicies.Response(List.copyOf(resources.values()), List.copyOf(policies.values()));
    }

    private void checkTable(TableSchema schema, Map<String, String> properties) {
        String name = properties.getOrDefault(StoragePolicy.PROPERTY, "");
        if (name.isEmpty()) {
            return;
        }
        if (schema.getMergeRule().kind() != MergeRule.Kind.APPEND) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A key table cannot have a storage_policy, because later loads replace its old rows");
        }
        var _ = getPolicy(name);
    }

    private void createResource(StorageDdl.CreateResource command) {
        Feature.REMOTE_STORAGE.checkEnabled(store.getFeatureLevel());
        StorageResource stated = command.resource();
        if (listPolicies().findResource(stated.name()).isPresent()) {
            checkIfNotExists(command.ifNotExists(), "Resource", stated.name());
            return;
        }
        OBJECT_COUNT.checkValue(resources.size() + policies.size() + 1L);
        checkSize(stated);
        putResource(
                new StorageResource(resourceIds.allocateId(), stated.name(), stated.location(), stated.properties()));
    }

    private void alterResource(StorageDdl.AlterResource command) {
        StorageResource current = listPolicies().getResource(command.resourceId());
        var altered = new StorageResource(current.id(), current.name(), current.location(), command.properties());
        checkSize(altered);
        putResource(altered);
    }

    private void dropResource(StorageDdl.DropResource command) {
        if (command.ifExists() && listPolicies().findResource(command.name()).isEmpty()) {
            return;
        }
        StorageResource resource = listPolicies().getResource(command.name());
        for (StoragePolicy policy : policies.values()) {
            if (policy.resourceId() == resource.id()) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Storage policy '%s' uses resource '%s'".formatted(policy.name(), resource.name()));
            }
        }
        int fileCount = files.countResourceFiles(resource.id());
        if (fileCount > 0) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Resource '%s' still has fileCount=%d, of tables, of the recycle bin or awaiting deletion"
                            .formatted(resource.name(), fileCount));
        }
        resources.remove(resource.id());
        storedResources.deleteValue(resource.id());
    }

    private void createPolicy(StorageDdl.CreatePolicy command) {
        if (policies.containsKey(command.name())) {
            checkIfNotExists(command.ifNotExists(), "Storage policy", command.name());
            return;
        }
        OBJECT_COUNT.checkValue(resources.size() + policies.size() + 1L);
        DEFINITION_BYTES.checkValue(TableDefinition.computeItemBytes(command.name(), null));
        long resourceId = listPolicies().getResource(command.resourceName()).id();
        putPolicy(new StoragePolicy(command.name(), resourceId, command.cooldownTtl()));
    }

    private void alterPolicy(StorageDdl.AlterPolicy command) {
        StoragePolicy current = getPolicy(command.name());
        putPolicy(new StoragePolicy(current.name(), current.resourceId(), command.cooldownTtl()));
    }

    private void dropPolicy(StorageDdl.DropPolicy command) {
        if (command.ifExists() && !policies.containsKey(command.name())) {
            return;
        }
        StoragePolicy policy = getPolicy(command.name());
        for (TableState table : catalog.streamTables().toList()) {
            if (findPolicy(table).filter(policy::equals).isPresent()) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Table '%s' uses storage policy '%s'"
                                .formatted(table.getDescriptor().getName(), policy.name()));
            }
        }
        policies.remove(policy.name());
        storedPolicies.deleteValue(policy.name().getBytes(UTF_8));
    }

    private StoragePolicy getPolicy(String name) {
        return Optional.ofNullable(policies.get(name))
                .orElseThrow(() ->
                        new CinderException(ErrorCode.INVALID_ARGUMENT, "Unknown storage_policy '%s'".formatted(name)));
    }

    private void putResource(StorageResource resource) {
        resources.put(resource.id(), resource);
        storedResources.putValue(resource.id(), resource);
    }

    private void putPolicy(StoragePolicy policy) {
        policies.put(policy.name(), policy);
        storedPolicies.putValue(policy.name().getBytes(UTF_8), policy);
    }

    private static void checkSize(StorageResource resource) {
        DEFINITION_BYTES.checkValue(TableDefinition.computeItemBytes(resource.name(), resource.location())
                + TableDefinition.computePropertyBytes(resource.properties()));
    }

    private static void checkIfNotExists(boolean ifNotExists, String kind, String name) {
        if (!ifNotExists) {
            throw new CinderException(ErrorCode.ALREADY_EXISTS, "%s '%s' already exists".formatted(kind, name));
        }
    }
}
