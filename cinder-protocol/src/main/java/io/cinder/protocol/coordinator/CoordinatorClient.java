package io.cinder.protocol.coordinator;

import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Sends requests to the coordinator leader, wherever it is. All calls and completions are on the event loop.
public interface CoordinatorClient {
    /// Retries through leader changes until `timeout`, and hedges so that a paused leader does not hold the request.
    ///
    /// After a retryable failure, a [Command] may or may not have been applied.
    <R> CompletableFuture<R> call(LeaderRequest<R> request, Duration timeout);

    /// Returns every known member, for requests that any coordinator answers.
    List<Address> getCoordinatorAddresses();

    LogPositionTracker getPositionTracker();
}
