/// Passwords, authentication and TLS.
@NullMarked
package io.cinder.server.security;

import org.jspecify.annotations.NullMarked;
