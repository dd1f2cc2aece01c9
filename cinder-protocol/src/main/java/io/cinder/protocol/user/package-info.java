/// User accounts and their privileges.
@NullMarked
package io.cinder.protocol.user;

import org.jspecify.annotations.NullMarked;
