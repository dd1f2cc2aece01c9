package io.cinder.server.http;

import io.netty.buffer.ByteBuf;

/// Receives a streamed request body on the connection's I/O thread. Calls stop once the response is sent.
public interface BodyListener {
    /// Reads from `content`, which is valid only during the call. If the listener calls [HttpExchange#pauseReading],
    /// the bytes that it has not read are delivered again after [HttpExchange#resumeReading].
    void onContent(ByteBuf content);

    /// The whole body has been delivered, even if the client has disconnected since it sent it.
    void onEnd();

    /// The connection closed, or the framing broke, before the end of the body.
    void onTruncated();
}
