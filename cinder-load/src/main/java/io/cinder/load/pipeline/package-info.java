/// Turns a byte stream into segments, in parallel and within a memory budget.
@NullMarked
package io.cinder.load.pipeline;

import org.jspecify.annotations.NullMarked;
