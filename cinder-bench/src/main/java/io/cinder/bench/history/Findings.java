package io.cinder.bench.history;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/// How often each promise was checked and violated, with the first violations of each.
public final class Findings {
    private static final int MAX_EXAMPLES_PER_PROMISE = 3;

    private final Multiset<Promise> checks = EnumMultiset.create(Promise.class);
    private final Multiset<Promise> violations = EnumMultiset.create(Promise.class);
    private final List<String> examples = new ArrayList<>();

    public int getCheckCount(Promise promise) {
        return checks.count(promise);
    }

    public int getViolationCount(Promise promise) {
        return violations.count(promise);
    }

    public Set<Promise> getViolatedPromises() {
        return Collections.unmodifiableSet(violations.elementSet());
    }

    public List<String> getExamples() {
        return List.copyOf(examples);
    }

    void recordCheck(Promise promise, boolean holds, Supplier<String> describeViolation) {
        checks.add(promise);
        if (!holds && violations.add(promise, 1) < MAX_EXAMPLES_PER_PROMISE) {
            examples.add(promise + ": " + describeViolation.get());
        }
    }
}
