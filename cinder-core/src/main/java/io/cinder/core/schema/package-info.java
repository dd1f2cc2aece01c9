/// Data types and table schemas.
@NullMarked
package io.cinder.core.schema;

import org.jspecify.annotations.NullMarked;
