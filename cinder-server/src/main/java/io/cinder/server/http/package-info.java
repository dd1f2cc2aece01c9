/// The HTTP server: routing, authentication, streamed bodies and JSON errors.
@NullMarked
package io.cinder.server.http;

import org.jspecify.annotations.NullMarked;
