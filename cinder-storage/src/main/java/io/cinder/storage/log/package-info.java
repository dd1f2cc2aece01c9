/// The segment log, which makes the segments of concurrent loads durable with one write and one fsync.
@NullMarked
package io.cinder.storage.log;

import org.jspecify.annotations.NullMarked;
