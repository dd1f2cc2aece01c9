/// Messages and stored records of routine loads, which consume a partitioned event log continuously.
@NullMarked
package io.cinder.protocol.routine;

import org.jspecify.annotations.NullMarked;
