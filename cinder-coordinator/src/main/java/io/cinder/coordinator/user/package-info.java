/// The replicated user accounts.
@NullMarked
package io.cinder.coordinator.user;

import org.jspecify.annotations.NullMarked;
