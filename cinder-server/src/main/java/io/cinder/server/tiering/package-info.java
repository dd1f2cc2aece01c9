/// The statements about resources and storage policies.
@NullMarked
package io.cinder.server.tiering;

import org.jspecify.annotations.NullMarked;
