package io.cinder.load.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;

/// A node's admin clients: one for all jobs and statements with equal client settings, credentials included.
/// Thread-safe.
public final class AdminPool {
    /// Several times the metadata of the largest topic.
    private static final int MAX_RESPONSE_BYTES = 4 << 20;

    /// One admin client, with its thread and its connections.
    static final class Client {
        private final Map<String, Object> settings;
        private final BrokerConnections connections = new BrokerConnections(MAX_RESPONSE_BYTES, (_, _) -> {});
        private final CompletableFuture<Admin> admin;
        private final LogEndWatcher watcher;
        private int referenceCount;

        private Client(Map<String, Object> settings) {
            this.settings = settings;
            // The constructor resolves host names, which would occupy the carrier of a virtual thread.
            admin = CompletableFuture.supplyAsync(
                    () -> ClientInternals.createAdmin(settings, connections::attachTo),
                    task -> Thread.ofPlatform().name("kafka-connect").daemon().start(task));
            watcher = new LogEndWatcher(admin::join);
        }

        /// Blocks until the client exists.
        Admin getAdmin() throws ExecutionException, InterruptedException {
            return admin.get();
        }

        LogEndWatcher getWatcher() {
            return watcher;
        }

        /// Returns a cause for a request's timeout, which the client does not report.
        Optional<String> findConnectionFailure() {
            return connections.findAnyFailure();
        }
    }

    private final Map<Map<String, Object>, Client> clientsBySettings = new HashMap<>();

    synchronized Client acquireClient(Map<String, Object> settings) {
        Client client = clientsBySettings.computeIfAbsent(settings, Client::new);
        client.referenceCount++;
        return client;
    }

    synchronized void releaseClient(Client client) {
        if (--client.referenceCount == 0) {
            evictClient(client);
            // Closing waits for the client's thread.
            var _ = client.admin.thenAcceptAsync(admin -> admin.close(Duration.ZERO), Thread::startVirtualThread);
        }
    }

    /// Gives later callers a new client. One that has failed can keep an outdated address or authentication error.
    synchronized void evictClient(Client client) {
        clientsBySettings.remove(client.settings, client);
    }
}
