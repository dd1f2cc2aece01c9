package io.cinder.load.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/// Runs the blocking Kafka clients of one connection. A consumer has a thread of its own while it is open, and other
/// calls wait for the node's shared admin client on virtual threads. Thread-safe.
public final class KafkaEventLog implements EventLog {
    private static final Duration THREAD_KEEP_ALIVE = Duration.ofSeconds(1);

    private final RoutineLoadSpec spec;
    private final UnaryOperator<Map<String, String>> decryptor;
    private final Executor eventLoop;
    private final LargeRecordBudget budget;
    private final AdminPool admins;
    private final ThreadPoolExecutor consumerThread;
    private AdminPool.@Nullable Client adminClient;
    private CompletableFuture<?> watch = CompletableFuture.allOf();

    /// 0 without a reader.
    private volatile int readerBatchBytes;

    // Confined to the consumer's thread, and created there because its constructor resolves host names.
    private @Nullable PartitionReader reader;
    private final Supplier<Optional<SchemaRegistry>> registry = Suppliers.memoize(() ->
            RegistrySettings.parseSettings(decryptSpec().sourceProperties()).map(SchemaRegistry::new));

    /// Creates a connection that shares its memory and its clients with no other.
    public KafkaEventLog(RoutineLoadSpec spec, UnaryOperator<Map<String, String>> decryptor, Executor eventLoop) {
        this(spec, decryptor, eventLoop, new LargeRecordBudget(MemoryPool.createRoot("kafka", 0)), new AdminPool());
    }

    /// @param decryptor decrypts the secrets among the source properties
    public KafkaEventLog(
            RoutineLoadSpec spec,
            UnaryOperator<Map<String, String>> decryptor,
            Executor eventLoop,
            LargeRecordBudget budget,
            AdminPool admins) {
        this.budget = budget;
        this.spec = spec;
        this.decryptor = decryptor;
        this.eventLoop = eventLoop;
        this.admins = admins;
        consumerThread = new ThreadPoolExecutor(
                0,
                1,
                THREAD_KEEP_ALIVE.toMillis(),
                TimeUnit.MILLISECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("kafka-" + spec.topic()).daemon().factory());
    }

    @Override
    public CompletableFuture<Topic> describeTopic() {
        return submitAdminCall(() -> getAdmin().describeTopic());
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> findOffsets(Collection<Integer> partitions, OffsetQuery query) {
        return submitAdminCall(() -> getAdmin().findOffsets(partitions, query));
    }

    @Override
    public CompletableFuture<Map<Integer, RecordChecksum>> readPrecedingRecords(Map<Integer, Long> startOffsets) {
        return submitCall(consumerThread, () -> {
            try (ConsumerMemory memory = openMemory()) {
                return PrecedingRecords.readChecksums(decryptSpec(), startOffsets, memory);
            }
        });
    }

    @Override
    public CompletableFuture<EventBatch> fetchBatch(TopicOffsets start, int maxBytes) {
        // A consumer's fetch size is fixed, and is small if many tasks started with it.
        if (readerBatchBytes > 0 && maxBytes / 4 <= readerBatchBytes) {
            return submitCall(consumerThread, () -> readBatch(start, maxBytes));
        }
        // A consumer that cannot reach its brokers only returns nothing, so this request also reports the cause. It
        // precedes the consumer's thread, which each job would otherwise hold while a broker stalls.
        return submitAdminCall(() -> getAdmin().countLeaders(start))
                .thenCompose(leaderCount -> submitCall(consumerThread, () -> {
                    closeReader();
                    // The consumer holds a response of each broker.
                    reader = new PartitionReader(
                            decryptSpec(), getAdmin(), start, Math.ceilDiv(maxBytes, leaderCount), openMemory());
                    readerBatchBytes = maxBytes;
                    return readBatch(start, maxBytes);
                }));
    }

    private EventBatch readBatch(TopicOffsets start, int maxBytes) throws ExecutionException, InterruptedException {
        EventBatch batch = requireNonNull(reader).readBatch(start, maxBytes);
        Optional<SchemaRegistry> schemaSource = registry.get();
        if (schemaSource.isPresent()) {
            batch.setSchemas(schemaSource.get().resolveSchemas(batch.listSchemaIds()));
        }
        return batch;
    }

    @Override
    public CompletableFuture<?> waitForRecords(TopicOffsets position) {
        return submitCall(consumerThread, () -> {
                    closeReader();
                    return Empty.INSTANCE;
                })
                .thenCompose(_ -> submitAdminCall(() -> startWatch(position).get()));
    }

    @Override
    public CompletableFuture<?> mirrorOffsets(String groupId, TopicOffsets offsets) {
        return submitAdminCall(() -> {
            getAdmin().commitGroupOffsets(groupId, offsets.getOffsets());
            return Empty.INSTANCE;
        });
    }

    @Override
    public synchronized void close() {
        if (consumerThread.isShutdown()) {
            return;
        }
        watch.cancel(false);
        if (consumerThread.getTaskCount() == 0) {
            releaseAdmin();
        } else {
            consumerThread.execute(() -> {
                releaseAdmin();
                closeReader();
            });
        }
        consumerThread.shutdown();
        budget.notifyCancellation();
    }

    private ConsumerMemory openMemory() {
        return new ConsumerMemory(budget, consumerThread::isShutdown);
    }

    private void closeReader() {
        PartitionReader closedReader = reader;
        reader = null;
        readerBatchBytes = 0;
        if (closedReader != null) {
            closedReader.close();
        }
    }

    /// Runs within a call, so that a failure is the result of that call.
    private RoutineLoadSpec decryptSpec() {
        return spec.withSourceProperties(decryptor.apply(spec.sourceProperties()));
    }

    private TopicAdmin getAdmin() throws ExecutionException, InterruptedException {
        return new TopicAdmin(spec.topic(), getAdminClient().getAdmin());
    }

    private synchronized AdminPool.Client getAdminClient() {
        checkOpen();
        if (adminClient == null) {
            adminClient = admins.acquireClient(
                    KafkaSettings.createClientSettings(decryptSpec().sourceProperties()));
        }
        return adminClient;
    }

    private synchronized void releaseAdmin() {
        if (adminClient != null) {
            admins.releaseClient(adminClient);
            adminClient = null;
        }
    }

    private synchronized CompletableFuture<?> startWatch(TopicOffsets position) {
        watch = getAdminClient().getWatcher().watchOffsets(spec.topic(), position.getOffsets());
        return watch;
    }

    private void checkOpen() {
        if (consumerThread.isShutdown()) {
            throw new CancellationException("The Kafka connection is closed");
        }
    }

    private <T> CompletableFuture<T> submitAdminCall(Callable<T> call) {
        return submitCall(Thread::startVirtualThread, call);
    }

    private synchronized <T> CompletableFuture<T> submitCall(Executor executor, Callable<T> call) {
        if (consumerThread.isShutdown()) {
            return CompletableFuture.failedFuture(
                    new CinderException(ErrorCode.SOURCE_UNAVAILABLE, "The Kafka connection is closed"));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                T value = call.call();
                eventLoop.execute(() -> result.complete(value));
            } catch (Exception | LinkageError failure) {
                CinderException translated = translateFailure(failure);
                eventLoop.execute(() -> result.completeExceptionally(translated));
            }
        });
        return result;
    }

    private synchronized CinderException translateFailure(Throwable failure) {
        List<Throwable> causes = Throwables.getCausalChain(failure);
        if (causes.stream().noneMatch(KafkaException.class::isInstance)) {
            return CinderException.from(failure);
        }
        // The client reports a failed DNS lookup of the brokers as a ConfigException. Settings that are really invalid
        // never reach a task, because the statement that sets them connects first.
        boolean isTransient = causes.stream()
                .anyMatch(cause -> cause instanceof RetriableException || cause instanceof ConfigException);
        String connectionFailure = isTransient && adminClient != null
                ? adminClient.findConnectionFailure().map(" (%s)"::formatted).orElse("")
                : "";
        if (adminClient != null
                && causes.stream()
                        .anyMatch(cause -> cause instanceof TimeoutException
                                || cause instanceof ConfigException
                                || cause instanceof AuthenticationException)) {
            admins.evictClient(adminClient);
            // An open reader keeps using its client. Its task ends after a failure.
            if (consumerThread.getTaskCount() == 0) {
                releaseAdmin();
            }
        }
        return new CinderException(
                isTransient ? ErrorCode.SOURCE_UNAVAILABLE : ErrorCode.INVALID_ARGUMENT,
                "Cannot read topic '%s' from brokers %s: %s%s"
                        .formatted(
                                spec.topic(),
                                spec.sourceProperties().get(KafkaSettings.BROKER_LIST),
                                causes.getLast().getMessage(),
                                connectionFailure),
                failure);
    }
}
