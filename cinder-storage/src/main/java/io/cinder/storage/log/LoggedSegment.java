package io.cinder.storage.log;

import io.cinder.protocol.replica.PartId;
import io.cinder.storage.file.StoredSegment;

/// A durable segment of an uncommitted part.
public record LoggedSegment(PartId part, int segmentIndex, int rowCount, StoredSegment stored) {}
