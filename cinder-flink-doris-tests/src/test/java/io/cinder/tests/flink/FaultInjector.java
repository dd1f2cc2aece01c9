package io.cinder.tests.flink;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;

/// An operator beside the sink that injects each fault once, in order. It runs on its task's thread.
///
/// It holds a checkpoint open until the sink has prepared its transaction, so each fault meets a prepared one. A marker
/// file records the fault, because the state of a failed checkpoint is lost.
final class FaultInjector extends RichMapFunction<String, String> implements CheckpointedFunction, CheckpointListener {
    enum Fault {
        /// The restored sink must abort the prepared transaction, because its rows are replayed.
        FAIL_CHECKPOINT,
        /// The restored sink commits the transaction, whether or not the failed one did.
        FAIL_AFTER_CHECKPOINT,
        KILL_NODE
    }

    /// A sink that had no rows prepares nothing. The fault then waits for the next checkpoint.
    private static final Duration PREPARE_TIMEOUT = Duration.ofSeconds(10);

    private final String markerDirectory;
    private final long nodePid;
    private final URI queryUrl;
    private final String authorization;
    private boolean hasNewRows;
    private long preparedCheckpointId = -1;

    /// @param nodePid the node to kill
    /// @param queryUrl a node that keeps running
    FaultInjector(Path markerDirectory, long nodePid, URI queryUrl, String authorization) {
        this.markerDirectory = markerDirectory.toString();
        this.nodePid = nodePid;
        this.queryUrl = queryUrl;
        this.authorization = authorization;
    }

    @Override
    public String map(String row) {
        hasNewRows = true;
        return row;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws IOException {
        if (hasNewRows && findNextFault().isPresent() && waitForPreparedTransaction()) {
            preparedCheckpointId = context.getCheckpointId();
            failJobOn(Fault.FAIL_CHECKPOINT);
            if (claimFault(Fault.KILL_NODE)) {
                ProcessHandle.of(nodePid).orElseThrow().destroyForcibly();
            }
        }
        hasNewRows = false;
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) throws IOException {
        if (checkpointId == preparedCheckpointId) {
            failJobOn(Fault.FAIL_AFTER_CHECKPOINT);
        }
    }

    Optional<Fault> findNextFault() {
        return Stream.of(Fault.values())
                .filter(fault -> Files.notExists(getMarkerFile(fault)))
                .findFirst();
    }

    private boolean waitForPreparedTransaction() {
        long deadlineNanos = System.nanoTime() + PREPARE_TIMEOUT.toNanos();
        RawRequest query = RawRequest.ofSql(
                "information_schema", "SELECT label FROM information_schema.loads WHERE state = 'PREPARED'");
        try (var client = new RawHttpClient(queryUrl, authorization)) {
            BooleanSupplier isPrepared = () -> !client.sendRequest(query, TestCluster.TIMEOUT)
                    .requireSuccess("The load history")
                    .parseJson()
                    .get("rows")
                    .isEmpty();
            Waits.waitUntil(
                    "the sink has prepared",
                    TestCluster.TIMEOUT,
                    () -> isPrepared.getAsBoolean() || System.nanoTime() - deadlineNanos > 0);
            return isPrepared.getAsBoolean();
        }
    }

    private void failJobOn(Fault fault) throws IOException {
        if (claimFault(fault)) {
            throw new IOException("Injected fault=" + fault);
        }
    }

    private boolean claimFault(Fault fault) throws IOException {
        boolean isNext = findNextFault().equals(Optional.of(fault));
        if (isNext) {
            Files.createFile(getMarkerFile(fault));
        }
        return isNext;
    }

    private Path getMarkerFile(Fault fault) {
        return Path.of(markerDirectory, fault.name());
    }
}
