package io.cinder.protocol.transport;

import java.nio.ByteBuffer;
import java.util.List;

/// Unreliable delivery of frames: one may be lost, delayed, duplicated or reordered, but never changed.
///
/// All calls, to the transport and to its listener, are on the event loop.
public interface Transport {
    int MAX_FRAME_BYTES = 128 << 20;

    Address getLocalAddress();

    void setListener(Listener listener);

    /// Sends the concatenation of `parts` as one frame, without blocking. The caller no longer changes their bytes.
    void sendFrame(Address destination, TrafficClass trafficClass, List<ByteBuffer> parts);

    interface Listener {
        /// `frame` is backed by an array that the listener now owns.
        void onFrame(Address source, TrafficClass trafficClass, ByteBuffer frame);

        /// A hint that frames for or from `peer` were lost: a connection failed, or its send queue is full.
        void onUnreachable(Address peer, TrafficClass trafficClass);
    }
}
