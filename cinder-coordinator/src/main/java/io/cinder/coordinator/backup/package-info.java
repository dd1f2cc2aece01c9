/// Repositories, and the jobs that write and restore their snapshots.
///
/// A backup records tablet versions and offsets at one log index. It runs one task per tablet, in the slots of file
/// loads, in which a replica writes the versions that the repository lacks as segments. A restore sends those segments
/// through the usual prepare and commit into tables without a name, which its last command moves into the database.
@NullMarked
package io.cinder.coordinator.backup;

import org.jspecify.annotations.NullMarked;
