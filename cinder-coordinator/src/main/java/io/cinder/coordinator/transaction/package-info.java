/// Open transactions, the commit check and the transaction history.
@NullMarked
package io.cinder.coordinator.transaction;

import org.jspecify.annotations.NullMarked;
