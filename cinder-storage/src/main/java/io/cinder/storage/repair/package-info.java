/// Copies segments between replicas. The replica that lacks something pulls it from any peer.
@NullMarked
package io.cinder.storage.repair;

import org.jspecify.annotations.NullMarked;
