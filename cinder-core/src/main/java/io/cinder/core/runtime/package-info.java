/// What protocol code takes from its process: time, threads, randomness and a disk. A seeded simulation substitutes
/// all of them.
@NullMarked
package io.cinder.core.runtime;

import org.jspecify.annotations.NullMarked;
