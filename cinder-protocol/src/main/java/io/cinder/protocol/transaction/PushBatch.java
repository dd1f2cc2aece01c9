package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;

/// The requests of one node's pushes, in one message. Each has the effect that it would have by itself.
///
/// A node sends this only after a [ReserveTransaction.Response] with a `batchInterval`.
@TypeId(1500)
public record PushBatch(List<ReserveTransaction> reservations, List<PushCommand<?>> commands)
        implements LeaderRequest<PushBatch.Response> {

    /// Returns the requests that an overloaded leader still serves.
    public PushBatch withoutReservations() {
        return new PushBatch(List.of(), commands);
    }

    /// The outcomes are in the order of their requests.
    ///
    /// @param reservations empty if the leader refuses all of them as overload
    public record Response(List<Outcome> reservations, List<Outcome> commands) {}

    public sealed interface Outcome {
        /// @param response that of any [PushRequest]
        static Outcome of(Object response) {
            return switch (response) {
                case ReserveTransaction.Response reservation -> new Reserved(reservation);
                case CommitTransaction.Response commit -> new Decided(commit);
                default -> new Begun();
            };
        }
    }

    @TypeId(1)
    public record Reserved(ReserveTransaction.Response response) implements Outcome {}

    @TypeId(2)
    public record Begun() implements Outcome {}

    @TypeId(3)
    public record Decided(CommitTransaction.Response response) implements Outcome {}

    /// An error that concerns only this request. One for which a client would look for the leader fails the batch.
    @TypeId(4)
    public record Failed(ErrorCode code, String message) implements Outcome {}
}
