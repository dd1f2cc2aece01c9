package io.cinder.query.operator;

import static java.util.Objects.requireNonNull;

import io.cinder.query.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The statistics of a running step, and the profiles of the steps that it has started. One thread at a time.
public final class StepProfile {
    private final @Nullable PlanNode step;
    private final List<StepProfile> children = new ArrayList<>();
    private long rowCount;
    private long scannedRowCount;
    private long elapsedNanos;

    private StepProfile(@Nullable PlanNode step) {
        this.step = step;
    }

    /// Returns a profile without a step, whose child is the root of a plan.
    static StepProfile createRoot() {
        return new StepProfile(null);
    }

    StepProfile addChild(PlanNode childStep) {
        children.add(new StepProfile(childStep));
        return children.getLast();
    }

    /// Adds the steps that replicas run.
    public void addFragment(PlanNode fragment) {
        fragment.getInputs().forEach(addChild(fragment)::addFragment);
    }

    /// @param statistics the results of [#listStatistics] of any number of tasks, concatenated
    public void addFragmentStatistics(List<StepStatistics> statistics) {
        List<StepProfile> profiles = listDescendants();
        for (int index = 0; index < statistics.size(); index++) {
            StepProfile profile = profiles.get(index % profiles.size());
            profile.addRows(
                    statistics.get(index).rowCount(), statistics.get(index).elapsedNanos());
            profile.addScannedRows(statistics.get(index).scannedRowCount());
        }
    }

    void addRows(long addedRowCount, long addedNanos) {
        rowCount += addedRowCount;
        elapsedNanos += addedNanos;
    }

    public void addScannedRows(long addedRowCount) {
        scannedRowCount += addedRowCount;
    }

    /// Includes the rows of all steps below.
    long sumScannedRows() {
        return scannedRowCount
                + children.stream().mapToLong(StepProfile::sumScannedRows).sum();
    }

    /// Returns the statistics of all steps below this one, in preorder.
    public List<StepStatistics> listStatistics() {
        return listDescendants().stream()
                .map(profile -> new StepStatistics(profile.rowCount, profile.scannedRowCount, profile.elapsedNanos))
                .toList();
    }

    /// Returns one line for each step below this one, above its indented inputs.
    public List<String> formatLines(Function<PlanNode, String> formatStep) {
        List<String> lines = new ArrayList<>();
        for (StepProfile child : children) {
            lines.add(String.format(
                    Locale.ROOT,
                    "%s (%srows=%d millis=%.1f)",
                    formatStep.apply(requireNonNull(child.step)),
                    child.step instanceof PlanNode.TabletScan ? "scannedRows=" + child.scannedRowCount + " " : "",
                    child.rowCount,
                    child.elapsedNanos / 1e6));
            child.formatLines(formatStep).forEach(line -> lines.add("  " + line));
        }
        return lines;
    }

    private List<StepProfile> listDescendants() {
        List<StepProfile> profiles = new ArrayList<>();
        for (StepProfile child : children) {
            profiles.add(child);
            profiles.addAll(child.listDescendants());
        }
        return profiles;
    }
}
