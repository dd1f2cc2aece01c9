/// Reads Avro records and object container files.
///
/// [io.cinder.format.avro.AvroTranscoder] writes each record as one line of JSON, without an object for any value. The
/// JSON reader then matches fields to columns and converts them, so both formats have one set of rules.
@NullMarked
package io.cinder.format.avro;

import org.jspecify.annotations.NullMarked;
