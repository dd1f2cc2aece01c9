package io.cinder.bench.history;

/// A guarantee that a history can violate.
public enum Promise {
    ATOMIC("A query sees all of a load or none of it"),
    ONCE("A label commits at most once; another payload is a conflict"),
    DURABLE("Every acknowledged or visible load survives all faults"),
    VISIBLE("A query sees every load acknowledged or seen before it"),
    NO_GAP("A replica gives the exact answer for a snapshot, or none"),
    OFFSETS("A query sees each Kafka partition up to its stored offset"),
    NO_STALL("One faulty replica blocks nothing, and the cluster recovers"),
    EXACT("Valid rows are stored exactly; invalid input loads nothing"),
    CORRECTED("Reverts, deletes, restores and earlier snapshots have exactly their rows"),
    KEYED("A key has its highest change by sequence, commit and position");

    private final String statement;

    Promise(String statement) {
        this.statement = statement;
    }

    public String getStatement() {
        return statement;
    }
}
