/// The commands that change the catalog.
@NullMarked
package io.cinder.coordinator.ddl;

import org.jspecify.annotations.NullMarked;
