package io.cinder.load.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/// Ends a poll once its values have a given size after decompression. It is confined to the consumer's thread.
///
/// The client's settings limit only compressed bytes and record counts. When a deserializer fails, the client returns
/// the records before the failure, and starts the next poll at the failed one. [ValueIterator] hashes keys and
/// omits headers.
final class LimitingDeserializer extends ByteBufferDeserializer {
    private long remainingBytes;

    /// The poll exceeds `maxBytes`, which is positive, by less than one record.
    void startPoll(int maxBytes) {
        remainingBytes = maxBytes;
    }

    @Override
    public ByteBuffer deserialize(String topic, Headers headers, ByteBuffer data) {
        if (remainingBytes <= 0) {
            throw new SerializationException("The poll has reached its size limit");
        }
        remainingBytes -= data.remaining();
        return data;
    }
}
