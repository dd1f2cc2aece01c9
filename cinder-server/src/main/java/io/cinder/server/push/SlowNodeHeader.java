package io.cinder.server.push;

import com.google.common.net.HostAndPort;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.node.NodeContext;
import io.cinder.server.http.HttpExchange;
import java.util.Comparator;
import java.util.StringJoiner;

/// Tells clients which nodes are slow or silent, and what share of their requests each should still get.
///
/// A client of hundreds of nodes reaches each too rarely to find that out, so every node names all of them. It repeats
/// only what the leader reports, because a node that is cut off would suspect all others.
public final class SlowNodeHeader {
    private static final String NAME = "cinder-slow-nodes";

    /// nginx refuses a response whose headers exceed 4 KiB.
    private static final int MAX_LENGTH = 2_000;

    /// With 0, a client whose other nodes fail would never learn that this one has returned.
    private static final int SILENT_PERCENT = 1;

    private static final int FULL_PERCENT = 100;

    private record Entry(NodeDescriptor peer, int percent) {
        String formatText() {
            return HostAndPort.fromParts(peer.address().host(), peer.httpPort()) + "=" + percent;
        }
    }

    private final NodeContext node;
    private volatile String value = "";

    public SlowNodeHeader(NodeContext node) {
        this.node = node;
    }

    /// Lists the slowest nodes first, and as many as fit. It runs on the event loop.
    public void recordHeartbeat(Heartbeat.Response response) {
        var text = new StringJoiner(",");
        node.metadata().getCachedNodes().stream()
                .map(peer -> new Entry(peer, computePercent(peer, response)))
                .filter(entry -> entry.percent() < FULL_PERCENT)
                .sorted(Comparator.comparingInt(Entry::percent))
                .map(Entry::formatText)
                .takeWhile(entry -> text.length() + entry.length() < MAX_LENGTH)
                .forEachOrdered(text::add);
        value = text.toString();
    }

    /// Any thread may call this.
    public void addHeader(HttpExchange exchange) {
        String current = value;
        if (!current.isEmpty()) {
            exchange.setResponseHeader(NAME, current);
        }
    }

    private int computePercent(NodeDescriptor peer, Heartbeat.Response response) {
        return peer.state() != NodeState.ALIVE || response.silentNodeIds().contains(peer.getId())
                ? SILENT_PERCENT
                : (int) Math.ceil(
                        FULL_PERCENT * node.peerHealth().getSlowNodes().getClientShare(peer.getId()));
    }
}
