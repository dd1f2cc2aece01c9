package io.cinder.format.avro;

import java.io.IOException;
/// Reads one value of a schema, and appends its JSON text.

@FunctionalInterface
interface ValueReader {
    /// @throws IOException if the bytes are no such value
    void readValue() throws IOException;
}
