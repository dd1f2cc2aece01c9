/// Rows in memory, as one primitive array per column.
@NullMarked
package io.cinder.core.batch;

import org.jspecify.annotations.NullMarked;
