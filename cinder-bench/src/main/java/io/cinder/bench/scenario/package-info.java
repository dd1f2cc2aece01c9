/// `cinder bench`: throughput, latency and CPU cost, in steady state and under faults.
@NullMarked
package io.cinder.bench.scenario;

import org.jspecify.annotations.NullMarked;
