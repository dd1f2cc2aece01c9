/// Repositories, backups and restores.
@NullMarked
package io.cinder.protocol.backup;

import org.jspecify.annotations.NullMarked;
