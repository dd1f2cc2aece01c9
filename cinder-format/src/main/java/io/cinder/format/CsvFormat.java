package io.cinder.format;

import com.google.common.collect.ImmutableList;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.csv.CsvBoundaries;
import io.cinder.format.csv.CsvHeader;
import io.cinder.format.csv.CsvLayout;
import io.cinder.format.csv.CsvPreamble;
import io.cinder.format.scan.BoundaryScanner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Maps CSV fields to columns, by position or by the header.
final class CsvFormat implements TextFormat {
    private final InputOptions options;
    private final List<Column> columns;
    private final @Nullable String sequenceName;
    private final CsvLayout positionalLayout;

    CsvFormat(InputOptions options, List<Column> columns, List<String> fieldNames, @Nullable String sequenceName) {
        this.options = options;
        this.sequenceName = sequenceName;
        this.columns = columns;
        List<String> allNames = ImmutableList.<String>builder()
                .addAll(fieldNames)
                .addAll(options.hiddenFieldNames())
                .build();
        positionalLayout = createLayout(
                InputPlan.mapFields(allNames, columns),
                options.hiddenFieldNames().size());
    }

    @Override
    public BoundaryFinder createBoundaryFinder() {
        return new CsvBoundaryFinder(positionalLayout, true);
    }

    @Override
    public List<BoundaryScanner> createBoundaryScanners() {
        return CsvBoundaries.createScanners(options.csvSyntax());
    }

    @Override
    public Tokenizer.Factory getMessageTokenizerFactory() {
        OptionReader.checkOption(
                options.skippedLineCount() == 0 && options.headerLineCount() == 0,
                "Options skip_lines and format=csv_with_names do not apply to messages");
        return positionalLayout;
    }

    private CsvLayout createLayout(FieldMapping mapping, int optionalFieldCount) {
        return new CsvLayout(options.csvSyntax(), mapping, optionalFieldCount, chooseEmptyRowAction());
    }

    private CsvLayout.EmptyRowAction chooseEmptyRowAction() {
        if (options.skipEmptyRows() == null) {
            return CsvLayout.EmptyRowAction.REJECT;
        }
        return options.skipEmptyRows() ? CsvLayout.EmptyRowAction.SKIP : CsvLayout.EmptyRowAction.LOAD;
    }

    private final class CsvBoundaryFinder implements BoundaryFinder {
        private final CsvPreamble preamble;
        private CsvLayout layout;
        private int spaceCount;
        private boolean isInFirstLine;

        CsvBoundaryFinder(CsvLayout layout, boolean atInputStart) {
            this.layout = layout;
            preamble = atInputStart
                    ? new CsvPreamble(layout, options.skippedLineCount(), options.headerLineCount())
                    : new CsvPreamble(layout, 0, 0);
            isInFirstLine = atInputStart;
            spaceCount = atInputStart && !options.trimSpaceDeclared() ? 0 : CsvLayout.SPACING_DECIDED;
        }

        @Override
        public BoundaryFinder createSplitFinder() {
            return new CsvBoundaryFinder(layout, false);
        }

        @Override
        public Records findRecords(byte[] buffer, int start, int end, boolean last) {
            int recordStart = start;
            if (!preamble.isComplete()) {
                recordStart = preamble.consumeLines(buffer, start, end, last);
                applyHeader();
                if (!preamble.isComplete()) {
                    return new Records(recordStart, recordStart, layout);
                }
            }
            int recordEnd = last ? end : CsvBoundaries.findLastBoundary(options.csvSyntax(), buffer, recordStart, end);
            if (isInFirstLine && recordEnd > recordStart) {
                isInFirstLine = false;
                layout.checkLineEndings(buffer, recordStart, recordEnd);
            }
            if (spaceCount != CsvLayout.SPACING_DECIDED && recordEnd > recordStart) {
                CsvHeader header = preamble.getHeader();
                spaceCount = layout.checkSpacing(
                        columns,
                        buffer,
                        recordStart,
                        recordEnd,
                        last,
                        header != null && header.hasSpaceAfterEachSeparator(),
                        spaceCount);
            }
            return new Records(recordStart, recordEnd, layout);
        }

        private void applyHeader() {
            CsvHeader header = preamble.getHeader();
            if (header != null && options.fieldNames().isEmpty()) {
                FieldMapping mapping = header.mapColumns(options.csvSyntax(), columns);
                mapping.checkSequenceColumn(columns, sequenceName, "The header line");
                layout = createLayout(mapping, 0);
            } else if (header != null) {
                header.checkOrder(options.fieldNames());
            }
        }
    }
}
