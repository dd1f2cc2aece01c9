package io.cinder.testkit;

import java.time.Duration;

/// The speed of a simulated machine. Without one, any number of worker tasks take the same short time.
///
/// @param inputBytesPerSecond how fast one processor parses and encodes the input of clients
/// @param storedBytesPerSecond how fast one processor handles the bytes that it reads from or writes to the disk
/// @param diskBytesPerSecond for writes; reads come from the page cache
public record CostModel(
        int processorCount,
        long inputBytesPerSecond,
        long storedBytesPerSecond,
        long diskBytesPerSecond,
        Duration syncTime) {}
