/// What protocol code takes from its process: time, threads, randomness and a disk. A seeded simulation substitutes
/// all of them.
///
/// Each process has one event loop that owns all protocol state, and a worker pool per class of work for disk access,
/// parsing, scans and compaction. On Linux, scans, compaction and file loads have lower thread priorities than pushes.
@NullMarked
package io.cinder.core.runtime;

import org.jspecify.annotations.NullMarked;
