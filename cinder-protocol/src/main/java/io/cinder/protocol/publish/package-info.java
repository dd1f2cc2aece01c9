/// The committed log as one node sees it: its replicas and their versions.
@NullMarked
package io.cinder.protocol.publish;

import org.jspecify.annotations.NullMarked;
