package io.cinder.cli.verify;

import io.cinder.cli.support.RawHttpClient;

/// A node as the verifier's clients see it.
record NodeEndpoint(String name, RawHttpClient httpClient) {}
