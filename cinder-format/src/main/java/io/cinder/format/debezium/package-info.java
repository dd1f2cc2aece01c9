/// Turns the change events of Debezium into flat JSON rows.
@NullMarked
package io.cinder.format.debezium;

import org.jspecify.annotations.NullMarked;
