package io.cinder.format;

/// The structure of a load's input.
public enum InputFormat {
    CSV,
    JSON,
    PARQUET,
    /// The typed rows of an `INSERT ... SELECT`. No option selects it.
    BATCHES
}
