/// Commands that change the catalog.
@NullMarked
package io.cinder.protocol.ddl;

import org.jspecify.annotations.NullMarked;
