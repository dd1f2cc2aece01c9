package io.cinder.protocol.node;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/// The responses of all nodes to one request, for state that each node keeps in its own memory.
///
/// @param unreachableNodeNames the nodes that gave no response
public record NodeResponses<R>(Map<String, R> responsesByNodeName, List<String> unreachableNodeNames) {
    /// Sends `request` to every registered node, and waits at most `timeout`. The event loop must not call this.
    public static <R> NodeResponses<R> collectResponses(NodeContext node, Request<R> request, Duration timeout) {
        return collectResponses(node, _ -> true, request, timeout);
    }

    /// Like the other overload, for the nodes whose names satisfy `nameFilter`.
    public static <R> NodeResponses<R> collectResponses(
            NodeContext node, Predicate<String> nameFilter, Request<R> request, Duration timeout) {
        Map<String, CompletableFuture<R>> calls = new TreeMap<>();
        for (NodeDescriptor peer : node.metadata().getCachedNodes()) {
            if (nameFilter.test(peer.name())) {
                calls.put(
                        peer.name(),
                        Futures.callOnEventLoop(
                                node.environment().scheduler(),
                                () -> node.rpc().call(peer.address(), request, timeout)));
            }
        }
        var result = new NodeResponses<R>(new TreeMap<>(), new ArrayList<>());
        calls.forEach((name, call) -> {
            try {
                result.responsesByNodeName.put(name, call.join());
            } catch (CompletionException _) {
                result.unreachableNodeNames.add(name);
            }
        });
        return result;
    }
}
