package io.cinder.coordinator.publish;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.catalog.TabletVersions;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.protocol.publish.VersionBinding;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/// Answers [ReadNodeAssignments]: everything that a node needs to continue without the events that it missed.
public final class AssignmentReader {
    private final StateStore store;
    private final TabletDirectory tablets;
    private final TabletVersions versions;
    private final BindingRecords bindingRecords;

    public AssignmentReader(
            StateStore store, TabletDirectory tablets, TabletVersions versions, BindingRecords bindingRecords) {
        this.store = store;
        this.tablets = tablets;
        this.versions = versions;
        this.bindingRecords = bindingRecords;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ReadNodeAssignments.class, this::readAssignments);
    }

    private ReadNodeAssignments.Response readAssignments(ReadNodeAssignments request) {
        NodeId nodeId = request.nodeId();
        var tables = new TreeMap<TableId, TableDescriptor>();
        var assignments = new ArrayList<ReplicaAssignment>();
        var tabletIds = new HashSet<TabletId>();
        var sharedVersions = new LinkedHashMap<TabletId, Long>();
        for (TabletState tablet : tablets.getNodeTablets(nodeId)) {
            tables.put(tablet.getTableDescriptor().id(), tablet.getTableDescriptor());
            assignments.add(tablet.createAssignment(nodeId));
            tabletIds.add(tablet.getId());
            versions.findLastVersionOfEpoch(tablet, request.dataEpoch())
                    .ifPresent(version -> sharedVersions.put(tablet.getId(), version));
        }
        return new ReadNodeAssignments.Response(
                store.getLogIndex(),
                List.copyOf(tables.values()),
                assignments,
                readRetainedCommits(tabletIds),
                sharedVersions);
    }

    private List<PublishEvent.TransactionCommitted> readRetainedCommits(Set<TabletId> tabletIds) {
        var commits = new ArrayList<PublishEvent.TransactionCommitted>();
        bindingRecords.scanRecords(0, record -> {
            List<VersionBinding> bindings = record.bindings().stream()
                    .filter(binding -> tabletIds.contains(binding.manifest().tabletId()))
                    .toList();
            if (!bindings.isEmpty()) {
                commits.add(new PublishEvent.TransactionCommitted(record.transactionId(), bindings));
            }
            return true;
        });
        return commits;
    }
}
