/// `cinder bench`: throughput, latency and CPU cost, in steady state and under faults.
@NullMarked
package io.cinder.cli.bench;

import org.jspecify.annotations.NullMarked;
