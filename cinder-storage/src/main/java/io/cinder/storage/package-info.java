/// A node's storage engine: registration, and the service that connects the log, replicas, publish and repair.
@NullMarked
package io.cinder.storage;

import org.jspecify.annotations.NullMarked;
