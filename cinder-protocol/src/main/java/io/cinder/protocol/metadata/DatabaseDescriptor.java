package io.cinder.protocol.metadata;

import io.cinder.core.id.DatabaseId;

/// A database. Database and table names are unique ignoring letter case.
public record DatabaseDescriptor(DatabaseId id, String name) {}
