/// `cinder verify`: clients and faults on real processes, recorded as a history.
@NullMarked
package io.cinder.cli.verify;

import org.jspecify.annotations.NullMarked;
