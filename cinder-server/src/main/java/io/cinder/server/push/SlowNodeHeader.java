package io.cinder.server.push;

import com.google.common.net.HostAndPort;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.node.NodeContext;
import io.cinder.server.http.HttpExchange;
import java.util.Comparator;
import java.util.StringJoiner;

/// Tells clients which nodes are slow, and what share of their requests each should still get. Thread-safe.
///
/// A client of hundreds of nodes reaches each too rarely to find that out, so every node names all slow ones.
public final class SlowNodeHeader {
    private static final String NAME = "cinder-slow-nodes";

    /// nginx refuses a response whose headers exceed 4 KiB.
    private static final int MAX_LENGTH = 2_000;

    private record Formatted(SlowNodes slowNodes, String value) {}

    private final NodeContext node;
    private volatile Formatted latest = new Formatted(SlowNodes.NONE, "");

    public SlowNodeHeader(NodeContext node) {
        this.node = node;
    }

    public void addHeader(HttpExchange exchange) {
        SlowNodes slowNodes = node.peerHealth().getSlowNodes();
        Formatted formatted = latest;
        if (!formatted.slowNodes().equals(slowNodes)) {
            formatted = new Formatted(slowNodes, formatValue(slowNodes));
            latest = formatted;
        }
        if (!formatted.value().isEmpty()) {
            exchange.setResponseHeader(NAME, formatted.value());
        }
    }

    /// Lists the slowest nodes first, and as many as fit.
    private String formatValue(SlowNodes slowNodes) {
        var value = new StringJoiner(",");
        slowNodes.percentByNode().keySet().stream()
                .sorted(Comparator.comparingDouble(slowNodes::getShare))
                .flatMap(nodeId -> node.metadata().findCachedNode(nodeId).stream())
                .map(peer -> HostAndPort.fromParts(peer.address().host(), peer.httpPort()) + "="
                        + (int) Math.ceil(100 * slowNodes.getShare(peer.getId())))
                .takeWhile(entry -> value.length() + entry.length() < MAX_LENGTH)
                .forEachOrdered(value::add);
        return value.toString();
    }
}
