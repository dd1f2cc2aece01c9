/// `cinder verify`: clients and faults on real processes, recorded as a history.
@NullMarked
package io.cinder.bench.verify;

import org.jspecify.annotations.NullMarked;
