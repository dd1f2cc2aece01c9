package io.cinder.coordinator.publish;

import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.PublishEvent;
import java.util.ArrayList;
import java.util.List;

/// Collects the events of one poll response. Adjacent assignments of one table share an event, and so its
/// definition.
final class EventPage {
    /// A page of events or assignments ends with the table definition that reaches this size.
    static final int TARGET_DEFINITION_BYTES = 1 << 20;

    /// Two definitions of the largest size.
    private static final int MAX_DEFINITION_BYTES = 8 << 20;

    private final List<PublishEvent> events = new ArrayList<>();
    private int tabletCount;
    private long definitionBytes;

    void addEvent(PublishEvent event) {
        tabletCount += PublishFeed.countTablets(event);
        if (event instanceof PublishEvent.ReplicasAssigned assigned) {
            if (!events.isEmpty()
                    && events.getLast() instanceof PublishEvent.ReplicasAssigned last
                    && last.table().equals(assigned.table())) {
                last.assignments().addAll(assigned.assignments());
                return;
            }
            events.add(new PublishEvent.ReplicasAssigned(assigned.table(), new ArrayList<>(assigned.assignments())));
        } else {
            events.add(event);
        }
        TableDescriptor table = PublishFeed.getTable(event);
        definitionBytes += table == null ? 0 : table.definition().computeSizeBytes();
    }

    boolean isFull(int targetTabletCount) {
        return tabletCount >= targetTabletCount || definitionBytes >= TARGET_DEFINITION_BYTES;
    }

    /// A page cannot end inside a log entry, so the node must then read its assignments instead.
    boolean isOversized() {
        return definitionBytes > MAX_DEFINITION_BYTES;
    }

    PollPublishes.Events createResponse(long throughIndex, boolean isSourceBusy) {
        return new PollPublishes.Events(throughIndex, events, isSourceBusy);
    }
}
