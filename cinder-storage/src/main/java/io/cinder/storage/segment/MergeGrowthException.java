package io.cinder.storage.segment;

/// Ends a merge whose output would be many times larger than its inputs. Fewer inputs may fit, and one always does.
///
/// Each row group stores its own copy of its strings. So interleaving inputs that repeat different long strings can
/// store one copy for each row.
public final class MergeGrowthException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MergeGrowthException(long maxStringBytes) {
        super("The output of a merge exceeds maxStringBytes=" + maxStringBytes);
    }
}
