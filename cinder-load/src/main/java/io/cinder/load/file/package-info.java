/// The nodes' side of file loads: file sources, the planning of a job, and its split tasks.
@NullMarked
package io.cinder.load.file;

import org.jspecify.annotations.NullMarked;
