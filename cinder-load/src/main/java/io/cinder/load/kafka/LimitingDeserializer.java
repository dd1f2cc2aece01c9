package io.cinder.load.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/// Ends a poll once its records have a given size after decompression. It is confined to the consumer's thread.
///
/// The client's settings limit only compressed bytes and record counts. When a deserializer fails, the client returns
/// the records before the failure, and starts the next poll at the failed one.
final class LimitingDeserializer extends ByteBufferDeserializer {
    private long remainingBytes;
    private @Nullable Headers currentHeaders;

    /// The poll exceeds `maxBytes`, which is positive, by less than one record.
    void startPoll(int maxBytes) {
        remainingBytes = maxBytes;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Only the key and the value of one record share an instance of the headers.
    public ByteBuffer deserialize(String topic, Headers headers, ByteBuffer data) {
        if (headers != currentHeaders) {
            if (remainingBytes <= 0) {
                throw new SerializationException("The poll has reached its size limit");
            }
            currentHeaders = headers;
            for (Header header : headers) {
                remainingBytes += header.value() == null ? 0 : header.value().length;
            }
        }
        remainingBytes -= data.remaining();
        return data;
    }
}
