package io.cinder.format.scan;

/// Looks for record boundaries in consecutive parts of a file, from an arbitrary offset on.
public interface BoundaryScanner {
    /// Consumes a part, and returns its first boundary after `start`, or [ByteSearch#NOT_FOUND].
    int findFirstBoundary(byte[] buffer, int start, int end);

    /// Returns the state after the parts so far. A format whose boundaries need no context has only state 0.
    default int getState() {
        return 0;
    }
}
