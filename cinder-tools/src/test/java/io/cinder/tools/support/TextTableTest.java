package io.cinder.tools.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextTableTest {
    @Test
    void printsALongValueWithoutPaddingOtherRowsToItsLength() {
        String longValue = "x".repeat(100_000);
        var table = new TextTable(List.of("doc", "id"));
        table.addRow(List.of(longValue, 1));
        table.addRow(List.of("{}", 2));
        var output = new StringWriter();

        table.printTo(new PrintWriter(output));

        assertThat(output.toString().lines().skip(2)).containsExactly(longValue + "  1", "{}" + " ".repeat(200) + "2");
    }
}
