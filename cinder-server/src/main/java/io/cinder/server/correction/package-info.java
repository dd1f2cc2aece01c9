/// The statements that remove rows.
@NullMarked
package io.cinder.server.correction;

import org.jspecify.annotations.NullMarked;
