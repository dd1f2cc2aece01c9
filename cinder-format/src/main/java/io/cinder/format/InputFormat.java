package io.cinder.format;

/// The structure of a load's input.
public enum InputFormat {
    CSV,
    JSON,
    PARQUET
}
