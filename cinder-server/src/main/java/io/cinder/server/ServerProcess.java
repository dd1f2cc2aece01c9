package io.cinder.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.system.HeapPrefaulter;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.core.runtime.system.PooledWorkers;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.rpc.FrameCounter;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.rpc.TransportRpc;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.NettyScheduler;
import io.cinder.protocol.transport.NettyTransport;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.protocol.transport.TransportConfig;
import io.cinder.server.config.ServerOptions;
import io.cinder.server.config.TlsFiles;
import io.cinder.server.http.HttpServer;
import io.cinder.server.http.Router;
import io.cinder.server.memory.ClientMemory;
import io.cinder.server.memory.MemoryMetrics;
import io.cinder.server.security.Authenticator;
import io.cinder.server.security.CachingAccountDirectory;
import io.cinder.server.security.LoginLimiter;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What both kinds of process have: the real runtime, the transport, metrics, an HTTP router and an ordered stop.
///
/// The main thread starts the services, and the shutdown hook stops them.
final class ServerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
    private static final int MIN_SECRET_LENGTH = 16;
    /// Recovery handles a stop at any point, so no stop action is worth a longer wait.
    private static final Duration STOP_ACTION_TIMEOUT = Duration.ofSeconds(5);

    final PrometheusRegistry registry = new PrometheusRegistry();
    final ClientMemory clientMemory;
    final Router router = new Router();
    final Environment environment;
    final Rpc rpc;

    /// A second event loop and its endpoint. A node's `rpc` does not carry its traffic classes.
    final Scheduler laneScheduler;

    final Rpc laneRpc;
    final CoordinatorClient coordinator;
    final Authenticator authenticator;

    private final ServerOptions options;
    private final InetAddress listenAddress;
    private final Optional<TlsFiles> tls;
    private final NettyTransport transport;
    private final Deque<AutoCloseable> stopActions = new ConcurrentLinkedDeque<>();
    private final CountDownLatch stopped = new CountDownLatch(1);

    @FunctionalInterface
    interface ServiceStarter {
        void startServices(ServerProcess process) throws IOException;
    }

    private ServerProcess(ServerOptions options, Set<TrafficClass> laneClasses) throws IOException {
        this.options = options;
        listenAddress = InetAddress.getByName(options.host);
        Address address = options.getAdvertisedAddress();
        checkArgument(
                options.clusterSecret.length() >= MIN_SECRET_LENGTH,
                "cluster-secret must have at least %s characters",
                MIN_SECRET_LENGTH);
        tls = options.tls.loadContexts(listenAddress);
        checkArgument(
                !(listenAddress.isAnyLocalAddress() && address.host().equals(options.host)),
                "host=%s is a wildcard address, so advertised-host must be set",
                options.host);
        LocalDisk disk = LocalDisk.open(options.dataDirectory);
        var scheduler = new NettyScheduler(ServerProcess::haltProcess);
        var workers = new PooledWorkers(scheduler, Runtime.getRuntime().availableProcessors());
        environment = new Environment(
                scheduler,
                workers,
                disk,
                InstantSource.system(),
                new SplittableRandom(new SecureRandom().nextLong()),
                new MemoryBudget(MemoryPolicy.JVM));
        transport = new NettyTransport(
                scheduler,
                new TransportConfig(address, options.host, options.clusterSecret, tls),
                environment.memory());
        clientMemory = ClientMemory.createIn(environment.memory());
        var sentFrames = new FrameCounter();
        Rpc mainRpc = createOnEventLoop(() -> new TransportRpc(scheduler, transport, environment.random(), sentFrames));
        var laneLoop = new NettyScheduler("lane-loop", ServerProcess::haltProcess);
        laneScheduler = laneLoop;
        laneRpc = createOnEventLoop(() -> new TransportRpc(
                laneLoop, transport.openLane(laneLoop, laneClasses), environment.random(), sentFrames));
        rpc = laneClasses.equals(ControlLane.TRAFFIC_CLASSES)
                ? ControlLane.combineEndpoints(scheduler, mainRpc, laneLoop, laneRpc)
                : mainRpc;
        coordinator = createOnEventLoop(
                () -> new RetryingCoordinatorClient(environment, rpc, List.copyOf(options.coordinators.values())));
        authenticator = new Authenticator(
                options.rootPasswordHash,
                options.clusterSecret,
                new CachingAccountDirectory(scheduler, coordinator),
                new LoginLimiter(scheduler::getNanoTime, registry));
        MemoryMetrics.registerGauges(environment.memory(), registry);
        TlsFiles.registerGauges(tls, registry);
        tls.ifPresent(TlsFiles::startWatching);
        JvmMetrics.builder().register(registry);
        HostMetrics.registerMetrics(registry);
        RpcMetrics.registerCounters(sentFrames, registry);
    }

    /// Starts a process, and blocks until a signal has stopped it.
    ///
    /// @param laneClasses the traffic classes of the second event loop
    static void run(ServerOptions options, Set<TrafficClass> laneClasses, ServiceStarter starter) throws IOException {
        var process = new ServerProcess(options, laneClasses);
        Runtime.getRuntime().addShutdownHook(new Thread(process::stopServices, "shutdown"));
        process.closeOnStop(process.transport).start();
        LOG.info(
                "Starting {} at {} with dataDirectory={}",
                options.name,
                options.getAdvertisedAddress(),
                options.dataDirectory);
        starter.startServices(process);
        LOG.info("Prefaulted heapBytes={}", HeapPrefaulter.prefaultHeap());
        ClassArchiver.updateArchive();
        Uninterruptibles.awaitUninterruptibly(process.stopped);
    }

    /// Halts the process when a service reports that it cannot continue, as on a disk of another cluster.
    void haltOnCompletion(CompletableFuture<CinderException> termination) {
        Futures.addCallback(
                termination, environment.scheduler(), ServerProcess::haltProcess, ServerProcess::haltProcess);
    }

    /// Exits without stop actions, which would run on state that may be inconsistent.
    static void haltProcess(Throwable failure) {
        try {
            LOG.error(
                    "Halting the process{}",
                    failure instanceof CinderException cause ? ": " + cause.getCode() : "",
                    failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    <T> T createOnEventLoop(Supplier<T> factory) {
        return callOnEventLoop(() -> CompletableFuture.completedFuture(factory.get()));
    }

    /// Starts `operation` on the event loop, and waits for its result.
    <T extends @Nullable Object> T callOnEventLoop(Supplier<CompletableFuture<T>> operation) {
        try {
            return Futures.callOnEventLoop(environment.scheduler(), operation).join();
        } catch (CompletionException failure) {
            CinderException error = CinderException.from(failure);
            if (error.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOG.error("Cannot start {}", options.name, failure);
            }
            // The command line prints only the message.
            throw new CinderException(error.getCode(), "%s (%s)".formatted(error.getMessage(), error.getCode()), error);
        }
    }

    /// Resources are closed in the reverse order of these calls.
    <T extends AutoCloseable> T closeOnStop(T resource) {
        stopActions.push(resource);
        return resource;
    }

    /// Like [#closeOnStop], for a service that stops on the event loop.
    <T extends @Nullable Object> void callOnStop(Supplier<CompletableFuture<T>> operation) {
        stopActions.push(() -> Futures.callOnEventLoop(environment.scheduler(), operation)
                .get(STOP_ACTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    HttpServer startHttpServer() {
        return closeOnStop(new HttpServer(
                getListenAddress(options.getHttpPort()),
                tls.<Supplier<SslContext>>map(files -> files::serverContext).orElse(null),
                router,
                authenticator,
                clientMemory));
    }

    InetSocketAddress getListenAddress(int port) {
        return new InetSocketAddress(listenAddress, port);
    }

    @Nullable
    Supplier<SSLSocketFactory> getTlsSocketFactory() {
        return tls.<Supplier<SSLSocketFactory>>map(files -> files::getSocketFactory)
                .orElse(null);
    }

    /// The event loop, the workers and the directory lock end with the process.
    private void stopServices() {
        LOG.info("Stopping {}", options.name);
        for (AutoCloseable action : stopActions) {
            try {
                action.close();
            } catch (Exception failure) {
                LOG.warn("A stop action failed", failure);
            }
        }
        // The dump of a class archive must not outlive the process.
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        LOG.info("Stopped {}", options.name);
        stopped.countDown();
    }
}
