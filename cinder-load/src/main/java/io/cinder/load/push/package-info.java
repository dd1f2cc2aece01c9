/// Labelled pushes: their options, and the rules that give each retry a true answer.
///
/// A retry of a committed label hashes its body without parsing it. A retry of running attempts races them, with two
/// exceptions in which it hashes its body, waits for their outcome, and fails retryably if none commits: two attempts
/// with whole bodies run on responsive nodes, or one makes progress while pushes wait in the retry's queue. A
/// fixed-length body of up to 1 MiB races anyway.
///
/// A Parquet body is first written to a temporary file, and then read by one thread.
@NullMarked
package io.cinder.load.push;

import org.jspecify.annotations.NullMarked;
