package io.cinder.load.pipeline;

import io.cinder.core.id.Fingerprint;

/// What a pipeline knows about a complete input, whether or not it parsed it.
///
/// @param sizeBytes after decompression
public record InputSummary(Fingerprint fingerprint, long sizeBytes) {}
