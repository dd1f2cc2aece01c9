package io.cinder.bench.verify;

import io.cinder.tools.support.RawHttpClient;

/// A node as the verifier's clients see it.
record NodeEndpoint(String name, RawHttpClient httpClient) {}
