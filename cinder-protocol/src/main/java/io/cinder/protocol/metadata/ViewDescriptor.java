package io.cinder.protocol.metadata;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.schema.ViewDefinition;

/// A view. No table of its database has its name.
public record ViewDescriptor(DatabaseId databaseId, ViewDefinition definition) {}
