/// The audit log of the statements that change definitions or remove rows.
@NullMarked
package io.cinder.protocol.audit;

import org.jspecify.annotations.NullMarked;
