/// The statements about repositories, backups and restores.
@NullMarked
package io.cinder.server.backup;

import org.jspecify.annotations.NullMarked;
