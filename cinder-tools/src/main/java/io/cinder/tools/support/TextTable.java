package io.cinder.tools.support;

import com.google.common.base.Strings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Prints rows in aligned columns.
public final class TextTable {
    /// A longer cell shifts only its own row. Otherwise, one JSON value of 1 MiB would add as much to every row.
    private static final int MAX_PADDED_WIDTH = 200;

    private final List<String> header;
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public TextTable(List<String> header) {
        this.header = header;
        widths = header.stream().mapToInt(String::length).toArray();
    }

    public void addRow(List<?> values) {
        List<String> cells = values.stream().map(String::valueOf).toList();
        Arrays.setAll(
                widths,
                index -> Math.max(widths[index], Math.min(cells.get(index).length(), MAX_PADDED_WIDTH)));
        rows.add(cells);
    }

    public void printTo(PrintWriter output) {
        output.println(formatRow(header));
        output.println(formatRow(Arrays.stream(widths).mapToObj("-"::repeat).toList()));
        rows.forEach(row -> output.append(formatRow(row)).append('\n'));
        output.flush();
    }

    private String formatRow(List<String> cells) {
        return IntStream.range(0, widths.length)
                .mapToObj(index -> Strings.padEnd(cells.get(index), widths[index], ' '))
                .collect(Collectors.joining("  "))
                .stripTrailing();
    }
}
