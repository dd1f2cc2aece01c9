/// `cinder stress`: mixes the requests that need the most memory, and checks that none ends a process.
@NullMarked
package io.cinder.bench.stress;

import org.jspecify.annotations.NullMarked;
