/// The messages of file loads: jobs, their tasks on nodes, and the staged pieces that pass between tasks.
@NullMarked
package io.cinder.protocol.fileload;

import org.jspecify.annotations.NullMarked;
