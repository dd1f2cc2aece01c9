package io.cinder.bench.verify;

import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryEvent.Answer;
import io.cinder.bench.history.HistoryEvent.Payload;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientException;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/// One client that keeps a file load of many splits running. Some of its files end with an invalid row.
record FileLoadWorkload(VerifyContext context, Path importDirectory) implements Workload {
    private static final int SPLIT_COUNT = 12;
    private static final double INVALID_PROBABILITY = 0.15;

    /// Short, so that the client notices the end of a run in which the cluster does not recover.
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        clients.startTask(() -> {
            try (var client =
                    new CinderClient(context.getClientConfig().withTimeouts(TIMEOUT, TIMEOUT.multipliedBy(3)))) {
                while (context.isRunning()) {
                    loadBatch(
                            client,
                            VerifyBatch.generateRandom(context.allocateBatchId(), random),
                            random.nextDouble() < INVALID_PROBABILITY ? Payload.INVALID : Payload.VALID);
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private void loadBatch(CinderClient client, VerifyBatch batch, Payload payload) throws IOException {
        String csv = batch.formatCsv(payload);
        Path file = Files.writeString(importDirectory.resolve("verify-" + batch.id() + ".csv"), csv);
        var job = new RemoteFileLoad(client, VerifyBatch.DATABASE, VerifyBatch.formatLabel(batch.id()));
        long startNanos = System.nanoTime();
        Optional<RemoteFileLoad.Status> status = runJob(job, batch.getTable(), file, csv.length() / SPLIT_COUNT);
        Answer answer = status.map(ended -> ended.isFinished() ? Answer.COMMITTED : Answer.REJECTED)
                .orElse(Answer.UNKNOWN);
        context.recordEvent(
                startNanos,
                interval -> new HistoryEvent.Write(
                        interval,
                        "any",
                        batch.id(),
                        batch.digest(),
                        payload,
                        answer,
                        status.map(RemoteFileLoad.Status::transactionId).orElse(0L),
                        "LOAD LABEL: " + status));
        if (status.isPresent()) {
            Files.delete(file);
        }
    }

    /// Once accepted, a job must end by itself, so it is never submitted again. Returns nothing if the run ends
    /// first.
    private Optional<RemoteFileLoad.Status> runJob(RemoteFileLoad job, String table, Path file, int splitBytes) {
        boolean accepted = false;
        do {
            try {
                if (!accepted) {
                    job.submit(
                            table,
                            List.of("file://" + file),
                            Map.of(),
                            Map.of("split_size", Integer.toString(splitBytes)));
                    accepted = true;
                }
                return Optional.of(job.waitUntilEnded(_ -> {}));
            } catch (ClientException failure) {
                if (!failure.isRetryable()) {
                    throw failure;
                }
            }
        } while (context.isRunning());
        return Optional.empty();
    }
}
