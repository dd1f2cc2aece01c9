package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;

/// Copies the entries of a large dictionary that up to one block of rows uses. Holds scratch memory; not thread-safe.
final class StringCopier {
    private final Prefetcher prefetcher = new Prefetcher();
    private final UsedCodes usedCodes = new UsedCodes();
    private final int[] blockCodes = new int[Segment.BLOCK_ROW_COUNT];

    /// Returns the bytes that [#copyUsedStrings] would copy.
    long sumUsedLengths(StringDictionary source, int[] codes, int from, int to) {
        System.arraycopy(codes, from, blockCodes, 0, to - from);
        int usedCount = usedCodes.renumberCodes(blockCodes, 0, to - from, source.getEntryCount());
        long sizeBytes = 0;
        for (int code = 0; code < usedCount; code++) {
            sizeBytes += source.getLength(usedCodes.getOriginalCodes()[code]);
        }
        return sizeBytes;
    }

    /// Makes the rows from `from` to `to`, which have codes of `source`, refer to copies in their own dictionary.
    void copyUsedStrings(StringDictionary source, StringVector target, int from, int to) {
        StringDictionary dictionary = target.getDictionary();
        int firstCode = dictionary.getEntryCount();
        int[] codes = target.getCodes();
        int usedCount = usedCodes.renumberCodes(codes, from, to, source.getEntryCount());
        prefetcher.prefetchEntries(source, usedCodes.getOriginalCodes(), usedCount);
        for (int code = 0; code < usedCount; code++) {
            dictionary.copyEntry(source, usedCodes.getOriginalCodes()[code]);
        }
        for (int row = from; row < to; row++) {
            codes[row] += firstCode;
        }
    }
}
