package io.cinder.coordinator.balance;

import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;

/// Decommissions, reactivates and removes nodes. Confined to the event loop.
public record MembershipCommands(NodeRegistry nodes, CatalogState catalog, TabletDirectory tablets) {
    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(SetNodeMembership.class, this::setMembership);
        // A table's replica count can have grown since the node was decommissioned.
        handlers.addPrecondition(SetNodeMembership.class, command -> {
            if (command.membership() == NodeMembership.REMOVED) {
                checkEnoughNodesRemain(getNamedNodes(command));
            }
        });
    }

    private void setMembership(SetNodeMembership command) {
        List<NodeRecord> namedNodes = getNamedNodes(command);
        switch (command.membership()) {
            case ACTIVE -> {}
            case DECOMMISSIONING -> checkEnoughNodesRemain(namedNodes);
            case REMOVED -> namedNodes.forEach(this::checkRemovable);
        }
        namedNodes.forEach(node -> nodes.setMembership(node, command.membership()));
    }

    private List<NodeRecord> getNamedNodes(SetNodeMembership command) {
        return command.nodeNames().stream().map(nodes::getNodeByName).toList();
    }

    private void checkEnoughNodesRemain(List<NodeRecord> leavingNodes) {
        long remainingCount = nodes.getNodes().stream()
                .filter(node -> node.isActive() && !leavingNodes.contains(node))
                .count();
        for (TableDescriptor table : Lists.transform(catalog.listRetainedTables(), TableState::getDescriptor)) {
            if (table.definition().replicaCount() > remainingCount) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Table '%s' has replication_num=%d, but only nodeCount=%d would remain; add a node first"
                                .formatted(table.getName(), table.definition().replicaCount(), remainingCount));
            }
        }
    }

    private void checkRemovable(NodeRecord node) {
        int replicaCount = tablets.getNodeTablets(node.getId()).size();
        if (replicaCount > 0 || node.isAlive()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Node '%s' has replicaCount=%d and state=%s; expected 0 after DECOMMISSION, and DEAD after a stop"
                            .formatted(
                                    node.descriptor().name(),
                                    replicaCount,
                                    node.descriptor().state()));
        }
    }
}
