package io.cinder.core.schema;

/// The keys under which a table's stored properties hold its `COMMENT` clauses.
public final class TableComments {
    public static final String TABLE_KEY = "comment";

    private TableComments() {}

    public static String getColumnKey(int columnId) {
        return TABLE_KEY + "." + columnId;
    }

    public static boolean isCommentKey(String key) {
        return key.startsWith(TABLE_KEY);
    }
}
