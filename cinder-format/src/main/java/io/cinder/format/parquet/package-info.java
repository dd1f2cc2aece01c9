/// Reads flat Parquet files, by row group and on the caller's thread.
///
/// Hardwood decodes the metadata and the pages. Its column reader starts threads and reads ahead by itself, so this
/// package drives the page decoder beneath it, which is in Hardwood's internal packages.
@NullMarked
package io.cinder.format.parquet;

import org.jspecify.annotations.NullMarked;
