/// The files of a repository, and the nodes' tasks of backups and restores.
@NullMarked
package io.cinder.load.backup;

import org.jspecify.annotations.NullMarked;
