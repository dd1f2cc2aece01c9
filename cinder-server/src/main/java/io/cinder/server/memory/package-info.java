/// Memory bounds that the HTTP and MySQL servers share.
@NullMarked
package io.cinder.server.memory;

import org.jspecify.annotations.NullMarked;
