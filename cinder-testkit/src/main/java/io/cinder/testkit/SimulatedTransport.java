package io.cinder.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The attachment of one run of a process to the simulated network.
final class SimulatedTransport implements Transport {
    private final SimulatedNetwork network;
    private final Address address;
    private final SimulatedScheduler scheduler;
    private @Nullable Listener listener;
    private boolean refusingConnections;

    SimulatedTransport(SimulatedNetwork network, Address address, SimulatedScheduler scheduler) {
        this.network = network;
        this.address = address;
        this.scheduler = scheduler;
    }

    @Override
    public Address getLocalAddress() {
        return address;
    }

    @Override
    public void setListener(Listener listener) {
        this.listener = listener;
    }

    @Override
    public void sendFrame(Address destination, TrafficClass trafficClass, List<ByteBuffer> parts) {
        if (scheduler.isStopped()) {
            return;
        }
        int sizeBytes = 0;
        for (ByteBuffer part : parts) {
            sizeBytes += part.remaining();
        }
        checkArgument(sizeBytes <= MAX_FRAME_BYTES, "Frame sizeBytes=%s exceeds %s", sizeBytes, MAX_FRAME_BYTES);
        byte[] bytes = new byte[sizeBytes];
        int offset = 0;
        for (ByteBuffer part : parts) {
            part.get(part.position(), bytes, offset, part.remaining());
            offset += part.remaining();
        }
        var frame = new Frame(address, destination, trafficClass, bytes);
        if (scheduler.getBlockedNanos() == 0) {
            network.sendFrame(frame);
        } else {
            scheduler.runWhenUnblocked(() -> network.sendFrame(frame));
        }
    }

    void receiveFrame(Frame frame) {
        if (refusingConnections) {
            network.sendReset(address, frame.source(), frame.trafficClass());
            return;
        }
        notifyListener(target -> target.onFrame(frame.source(), frame.trafficClass(), ByteBuffer.wrap(frame.bytes())));
    }

    void receiveReset(Address peer, TrafficClass trafficClass) {
        notifyListener(target -> target.onUnreachable(peer, trafficClass));
    }

    void closeConnections() {
        refusingConnections = true;
        network.broadcastReset(address);
    }

    private void notifyListener(Consumer<Listener> notification) {
        scheduler.execute(() -> {
            if (listener != null) {
                notification.accept(listener);
            }
        });
    }
}
