package io.cinder.format;

/// The structure of a load's input.
public enum InputFormat {
    CSV,
    JSON,
    PARQUET,
    /// The typed rows of an `INSERT ... SELECT`. No option selects it.
    BATCHES,
    /// An object container file, or in a routine load a record with the ID of its schema.
    AVRO;

    /// Returns whether an input is a file with compression of its own, which a push stores before it reads it.
    public boolean isContainer() {
        return this == PARQUET || this == AVRO;
    }

    /// Returns whether the JSON reader finds the fields of a record.
    public boolean isReadAsJson() {
        return this == JSON || this == AVRO;
    }
}
