package io.cinder.coordinator.consensus;

import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.util.function.BiConsumer;

/// Restores commits on 2 of 4 voters from outside: the [PlaceholderVoter] appears to repeat every acknowledgement.
final class MajorityBypass extends ForwardingRpc {
    MajorityBypass(Rpc delegate) {
        super(delegate);
    }

    @Override
    public <M extends Message> void registerReceiver(Class<M> type, BiConsumer<Address, M> receiver) {
        super.registerReceiver(type, (source, message) -> {
            receiver.accept(source, message);
            if (message instanceof RaftEnvelope envelope && envelope.payload() instanceof RaftEnvelope.AppendSuccess) {
                var copy = new RaftEnvelope(
                        envelope.cluster(),
                        PlaceholderVoter.MEMBER,
                        envelope.targetJoinIndex(),
                        envelope.incarnations(),
                        envelope.term(),
                        envelope.payload(),
                        envelope.syncNanos());
                receiver.accept(source, type.cast(copy));
            }
        });
    }
}
