/// The files that hold segments: allocation, shared handles, reference counts and free space.
@NullMarked
package io.cinder.storage.file;

import org.jspecify.annotations.NullMarked;
