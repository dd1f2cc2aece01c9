/// The binary encoding of records, for messages and for stored metadata.
@NullMarked
package io.cinder.core.codec;

import org.jspecify.annotations.NullMarked;
