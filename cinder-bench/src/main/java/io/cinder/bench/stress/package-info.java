/// `cinder stress`: mixes the requests that need the most memory, and checks that none ends a process.
///
/// A run also fails if a request gets an internal error, a row count is wrong, a batch is still refused after 3
/// minutes of retries, or a node holds memory outside its caches afterwards.
@NullMarked
package io.cinder.bench.stress;

import org.jspecify.annotations.NullMarked;
