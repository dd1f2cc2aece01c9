package io.cinder.bench.control;

import com.google.common.io.Closer;
import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.core.runtime.system.PooledWorkers;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.NettyScheduler;
import io.cinder.protocol.transport.NettyTransport;
import io.cinder.protocol.transport.TransportConfig;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.PortRange;
import java.io.Closeable;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/// [LightweightNode]s in this JVM, each with its own port and connections. Other threads may call it.
public final class NodeFleet implements Closeable {
    private final Closer resources = Closer.create();
    private final List<LightweightNode> nodes = new ArrayList<>();

    /// Registers `nodeCount` nodes with the coordinators of `cluster`.
    public void startNodes(LocalCluster cluster, int nodeCount) throws IOException {
        LocalDisk disk =
                resources.register(LocalDisk.open(cluster.getDirectory().resolve("fleet")));
        // The coordinators need the other processors.
        int eventLoopCount = Math.max(2, Runtime.getRuntime().availableProcessors() / 4);
        List<NettyScheduler> schedulers = Stream.generate(() -> new NettyScheduler(NodeFleet::exitOnFailure))
                .limit(eventLoopCount)
                .toList();
        schedulers.forEach(scheduler -> resources.<Closeable>register(scheduler::close));
        String clusterSecret = cluster.readClusterSecret();
        List<Address> coordinatorAddresses = cluster.getCoordinators().stream()
                .map(LocalProcess::getInternalAddress)
                .toList();
        List<CompletableFuture<LightweightNode>> starts = new ArrayList<>();
        for (Address address : resources
                .register(PortRange.reserveAddresses(nodeCount))
                .getAddresses()
                .subList(0, nodeCount)) {
            NettyScheduler scheduler = schedulers.get(starts.size() % eventLoopCount);
            var memory = new MemoryBudget(MemoryPolicy.JVM);
            var transport = new NettyTransport(
                    scheduler, new TransportConfig(address, address.host(), clusterSecret, Optional.empty()), memory);
            resources.<Closeable>register(transport::close);
            transport.start();
            var environment = new Environment(
                    scheduler,
                    new PooledWorkers(scheduler, 1),
                    disk,
                    InstantSource.system(),
                    new SplittableRandom(),
                    memory);
            String name = "node-" + (starts.size() + 1);
            starts.add(Futures.callOnEventLoop(
                    scheduler,
                    () -> LightweightNode.start(environment, transport, coordinatorAddresses, name, nodeCount)));
        }
        starts.forEach(start -> nodes.add(start.join()));
    }

    /// Returns how often nodes have read all their assignments again, which is their most expensive request.
    public int countResynchronizations() {
        return IntStream.range(0, nodes.size())
                .map(index -> callNode(
                                index, node -> CompletableFuture.completedFuture(node.getAssignmentReadCount() - 1))
                        .join())
                .sum();
    }

    /// Returns the log index of the last change to any node's state.
    public long readNodesVersion() {
        return callLeader(new ReadSnapshot(0, 0, List.of())).nodesVersion();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    /// Starts `operation` on the event loop of a node. `nodeIndex` wraps around.
    <T> CompletableFuture<T> callNode(long nodeIndex, Function<LightweightNode, CompletableFuture<T>> operation) {
        LightweightNode node = nodes.get(Math.floorMod(nodeIndex, nodes.size()));
        return Futures.callOnEventLoop(node.getScheduler(), () -> operation.apply(node));
    }

    <R> R callLeader(LeaderRequest<R> request) {
        return callNode(0, node -> node.callLeader(request)).join();
    }

    private static void exitOnFailure(Throwable failure) {
        LoggerFactory.getLogger(NodeFleet.class).error("A lightweight node failed", failure);
        System.exit(1);
    }
}
