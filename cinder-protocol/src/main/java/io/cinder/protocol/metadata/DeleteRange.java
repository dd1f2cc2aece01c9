package io.cinder.protocol.metadata;

import io.cinder.core.id.TableId;

/// Names the deletes of a table by their sequence numbers, so that a request's size does not depend on them. A node
/// reads each delete once, with `ReadDeletes`.
///
/// @param firstNumber that of the table's oldest delete when the range was created
/// @param lastNumber that of the newest delete in the range
/// @param minReadIndex a copy that was read before this log index may lack excluded tablets
public record DeleteRange(TableId tableId, long firstNumber, long lastNumber, long minReadIndex) {}
