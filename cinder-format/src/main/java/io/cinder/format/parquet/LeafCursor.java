package io.cinder.format.parquet;

import dev.hardwood.internal.reader.decode.PageDecoder;
import dev.hardwood.schema.ColumnSchema;
import io.cinder.format.value.InvalidValueException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Steps through the *entries* of one leaf column of a nested field. An entry has a repetition level, a definition
/// level and, at the highest definition level, a value. Not thread-safe.
final class LeafCursor {
    private final ColumnSchema schema;
    private final ColumnPages pages;
    private final SourceType sourceType;
    private final PhysicalValues values;
    private long remainingEntryCount;
    private PageDecoder.@Nullable DecodedPage page;
    private int pageIndex;

    /// The entries of the page that `values` holds.
    private int decodedStart;

    private int decodedEnd;
    private boolean isAtRowStart;

    LeafCursor(ColumnSchema schema, ColumnPages pages, SourceType sourceType, long entryCount) {
        this.schema = schema;
        this.pages = pages;
        this.sourceType = sourceType;
        this.remainingEntryCount = entryCount;
        values = new PhysicalValues(schema);
    }

    boolean hasEntry() {
        return remainingEntryCount > 0;
    }

    /// Returns 0 after the last entry, as if another row started.
    int getRepetitionLevel() throws IOException {
        int[] levels = hasEntry() ? loadEntry().repetitionLevels() : null;
        return levels == null ? 0 : levels[pageIndex];
    }

    int getDefinitionLevel() throws IOException {
        int[] levels = loadEntry().definitionLevels();
        return levels == null ? schema.maxDefinitionLevel() : levels[pageIndex];
    }

    /// Returns the value of the entry as [SourceType#decodeValue] does.
    Object decodeValue() throws IOException, InvalidValueException {
        loadEntry();
        return sourceType.decodeValue(values, pageIndex - decodedStart);
    }

    /// Consumes the entry, which must have the repetition level that the other leaves of the field imply.
    void skipEntry(int expectedRepetitionLevel) throws IOException {
        loadEntry();
        if (getRepetitionLevel() != expectedRepetitionLevel) {
            throw createMismatchError();
        }
        pageIndex++;
        remainingEntryCount--;
        isAtRowStart = false;
    }

    void startRow() {
        isAtRowStart = true;
    }

    /// Consumes the remaining entries of a rejected row.
    void skipRow() throws IOException {
        while (isAtRowStart || getRepetitionLevel() != 0) {
            skipEntry(getRepetitionLevel());
        }
    }

    IOException createMismatchError() {
        return new IOException("the levels of column %s do not match its rows".formatted(schema.fieldPath()));
    }

    private PageDecoder.DecodedPage loadEntry() throws IOException {
        if (!hasEntry()) {
            throw createMismatchError();
        }
        if (page == null || pageIndex == page.size()) {
            // The page may be too large to keep beside the next one.
            page = null;
            page = pages.readPage();
            pageIndex = 0;
            decodedEnd = 0;
        }
        if (pageIndex == decodedEnd) {
            decodedStart = pageIndex;
            decodedEnd = Math.min(page.size(), pageIndex + PhysicalValues.MAX_VALUE_COUNT);
            values.decodeRows(page, decodedStart, decodedEnd - decodedStart);
        }
        return page;
    }
}
