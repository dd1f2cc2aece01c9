package io.cinder.simulation.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cinder.coordinator.Coordinator;
import io.cinder.coordinator.OfflineStateMachine;
import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.coordinator.consensus.GroupSettings;
import io.cinder.coordinator.consensus.RaftReplicatedLog;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedProcess;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The real state machine and consensus of one coordinator, over an in-memory store.
public final class SimulatedCoordinator extends SimulatedServer {
    private record Services(InMemoryStore store, RaftReplicatedLog log, PrometheusRegistry registry) {}

    private final ClusterSettings settings;
    private final Map<String, Address> addressesByName;
    private @Nullable Services services;

    SimulatedCoordinator(SimulatedProcess process, ClusterSettings settings, Map<String, Address> addressesByName) {
        super(process);
        this.settings = settings;
        this.addressesByName = addressesByName;
    }

    public boolean isLeader() {
        return getProcess().isRunning() && services != null && services.log().isLeader();
    }

    public long readGauge(String name) {
        var gauge = (GaugeSnapshot)
                requireNonNull(services).registry().scrape(name::equals).get(0);
        return (long) gauge.getDataPoints().getFirst().getValue();
    }

    /// Returns a hash of the whole replicated state.
    public HashCode hashStore() {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (KeyValueStore.Keyspace keyspace : KeyValueStore.Keyspace.values()) {
            requireNonNull(services).store().scanRange(keyspace, new byte[0], new byte[] {-1}, (key, value) -> {
                hasher.putBytes(key).putBytes(value);
                return true;
            });
        }
        return hasher.hash();
    }

    public void corruptKeyspace(KeyValueStore.Keyspace keyspace) {
        requireNonNull(services).store().corruptKeyspace(keyspace);
    }

    /// Makes a leader transfer its leadership, as it does after SIGTERM.
    public void transferLeadership() {
        Scheduler scheduler = getProcess().getEnvironment().scheduler();
        scheduler.execute(() ->
                Futures.addCallback(requireNonNull(services).log().stop(), scheduler, _ -> {}, this::exitProcess));
    }

    /// Acts like `coordinator recover --accept-data-loss` on the disk of this stopped process.
    public void recoverGroup() {
        Disk disk = getProcess().getDisk().mount();
        var store = new InMemoryStore(disk);
        try {
            GroupRecovery.recoverGroup(
                    disk,
                    store,
                    new OfflineStateMachine(store),
                    new GroupSettings(getProcess().getName(), addressesByName));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    List<String> getIdentityPaths() {
        return List.of("member-0", "member-1");
    }

    @Override
    String getLostIdentityMessage() {
        return getIdentityPaths() + " are corrupt";
    }

    @Override
    void startServices() {
        SimulatedProcess process = getProcess();
        Environment environment = process.getEnvironment();
        var registry = new PrometheusRegistry();
        var store = new InMemoryStore(environment.disk());
        var coordinator = new Coordinator(
                environment, process.getRpc(), store, settings.coordinator(), process.getName(), registry);
        var log = new RaftReplicatedLog(
                environment,
                process.getRpc(),
                store,
                coordinator.getStateMachine(),
                new GroupSettings(process.getName(), addressesByName),
                settings.consensus(),
                registry);
        coordinator.start(log);
        log.start();
        services = new Services(store, log, registry);
        Futures.addCallback(log.getTermination(), environment.scheduler(), this::exitProcess, this::exitProcess);
        watchForLostIdentity(log);
    }

    /// A coordinator without an identity stays up, and tells its operator what to do.
    private void watchForLostIdentity(RaftReplicatedLog log) {
        getProcess()
                .getEnvironment()
                .scheduler()
                .schedule(
                        Duration.ofSeconds(1),
                        () -> log.findUnavailableReason()
                                .filter(reason -> reason.contains("empty the data directory"))
                                .ifPresentOrElse(
                                        reason -> exitProcess(new CinderException(ErrorCode.CORRUPT_DATA, reason)),
                                        () -> watchForLostIdentity(log)));
    }
}
