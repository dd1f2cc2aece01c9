/// Load transactions and their labels.
@NullMarked
package io.cinder.protocol.transaction;

import org.jspecify.annotations.NullMarked;
