/// The [io.cinder.load.routine.EventLog] of Apache Kafka, on the official client.
@NullMarked
package io.cinder.load.kafka;

import org.jspecify.annotations.NullMarked;
