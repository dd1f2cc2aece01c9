package io.cinder.protocol.transaction;

import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import java.util.List;

/// Labels without rows that commit together with a transaction, from feature level 3. `cinder load` recognizes the
/// edits of a file by them. If the table already has one, the transaction does not commit.
///
/// @param fingerprint that of an empty push, by which a client commits a single marker
public record Markers(List<Label> labels, Fingerprint fingerprint) {}
