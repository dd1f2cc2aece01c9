/// The point-of-sale workload of the demo and the benchmark: generated batches, dashboard queries, and the checks of
/// their answers.
@NullMarked
package io.cinder.bench.workload;

import org.jspecify.annotations.NullMarked;
