/// What several commands share: JSON, quantities, text tables, waiting, and a low-level HTTP client.
@NullMarked
package io.cinder.tools.support;

import org.jspecify.annotations.NullMarked;
