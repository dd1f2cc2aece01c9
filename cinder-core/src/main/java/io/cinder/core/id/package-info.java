/// Identifiers. The coordinator allocates the numeric ones from replicated counters and never reuses one.
@NullMarked
package io.cinder.core.id;

import org.jspecify.annotations.NullMarked;
