package io.cinder.bench.scenario;

import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.TextTable;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The figures of a run, each beside its target if it has one. It prints them as a table and as one line of JSON.
final class BenchReport {
    private static final int DECIMAL_PLACES = 3;

    private final TextTable table = new TextTable(List.of("Figure", "Measured", "Target", "Result"));
    private final Map<String, Object> fields = new LinkedHashMap<>();
    private final List<String> missedTargets = new ArrayList<>();

    /// Adds a value that only the JSON line shows.
    void addSetting(String name, Object value) {
        fields.put(name, value);
    }

    void addFigure(String name, double value) {
        addRow(name, value, "", "");
    }

    void addCount(String name, long count) {
        addFigure(name, (double) count);
    }

    void addWithMaximum(String name, double value, double maximum) {
        addWithTarget(name, value, "<= " + roundValue(maximum), value <= maximum);
    }

    void addWithMinimum(String name, double value, double minimum) {
        addWithTarget(name, value, ">= " + roundValue(minimum), value >= minimum);
    }

    void addExpectingZero(String name, long count) {
        addWithTarget(name, (double) count, "0", count == 0);
    }

    void printTo(PrintWriter output) {
        table.printTo(output);
        fields.put("missedTargets", missedTargets);
        output.println();
        output.println(JsonText.formatLine(fields));
    }

    private void addWithTarget(String name, double value, String target, boolean met) {
        addRow(name, value, target, met ? "met" : "MISSED");
        if (!met) {
            missedTargets.add(name);
        }
    }

    private void addRow(String name, double value, String target, String result) {
        table.addRow(List.of(name, roundValue(value), target, result));
        if (Double.isFinite(value)) {
            fields.put(name, roundValue(value));
        }
    }

    private static Object roundValue(double value) {
        if (!Double.isFinite(value)) {
            return "none";
        }
        if (value == Math.rint(value)) {
            return (long) value;
        }
        return BigDecimal.valueOf(value)
                .setScale(DECIMAL_PLACES, RoundingMode.HALF_EVEN)
                .doubleValue();
    }
}
