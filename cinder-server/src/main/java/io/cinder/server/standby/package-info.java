/// The statements about standby databases and their sources.
@NullMarked
package io.cinder.server.standby;

import org.jspecify.annotations.NullMarked;
