package io.cinder.format;

import io.cinder.format.convert.Tokenizer;

/// The part of an [InputPlan] that differs between CSV and JSON. Immutable.
interface TextFormat {
    /// Creates the state for splitting one input from its start.
    BoundaryFinder createBoundaryFinder();

    /// Returns how to tokenize a message, which holds whole records and no header.
    Tokenizer.Factory getMessageTokenizerFactory();

    /// Cuts consecutive ranges of one input. Not thread-safe.
    interface BoundaryFinder {
        /// Consumes the whole records from `start` on, or everything up to `end` if the input ends there.
        Records findRecords(byte[] buffer, int start, int end, boolean last);
    }

    /// A range of whole records, without the header lines before it.
    record Records(int start, int end, Tokenizer.Factory tokenizerFactory) {}
}
