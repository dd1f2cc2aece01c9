package io.cinder.storage.log;

import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileLease;

/// A leased log file whose name and header are durable, so that an append needs only the fsync of its own bytes.
record LogFile(DataFile file, long salt, FileLease lease) {}
