/// Databases, tables, partitions and tablet versions.
@NullMarked
package io.cinder.coordinator.catalog;

import org.jspecify.annotations.NullMarked;
