package io.cinder.protocol.publish;

import io.cinder.protocol.transaction.TabletManifest;

/// The version that a commit gave to one tablet's part of a load.
public record VersionBinding(TabletManifest manifest, long version) {}
