package io.cinder.format;

import io.cinder.format.convert.Tokenizer;
import io.cinder.format.scan.BoundaryScanner;
import java.util.List;

/// The part of an [InputPlan] that differs between CSV and JSON. Immutable.
interface TextFormat {
    /// Creates the state for splitting one input from its start.
    BoundaryFinder createBoundaryFinder();

    /// Creates a scanner for each state in which a byte range might begin, or none if files cannot be split.
    List<BoundaryScanner> createBoundaryScanners();

    /// Returns how to tokenize a message, which holds whole records and no header.
    Tokenizer.Factory getMessageTokenizerFactory();

    /// Cuts consecutive ranges of one input. Not thread-safe.
    interface BoundaryFinder {
        /// Consumes the whole records from `start` on, or everything up to `end` if the input ends there.
        Records findRecords(byte[] buffer, int start, int end, boolean last);

        /// Creates the state for a split of the same file, once this finder has passed the header.
        BoundaryFinder createSplitFinder();
    }

    /// A range of whole records, without the header lines before it.
    record Records(int start, int end, Tokenizer.Factory tokenizerFactory) {}
}
