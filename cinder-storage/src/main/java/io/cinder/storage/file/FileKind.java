package io.cinder.storage.file;

/// The kinds of data file. A file's name is its number and the extension of its kind.
public enum FileKind {
    /// Part of the segment log.
    LOG(".log"),
    /// The large segments that the loads of one tablet have written, each in a page of a pack.
    PACK(".pack"),
    /// Segments without padding: one large one, or small ones of any tablets.
    SEGMENTS(".segments");

    private final String extension;

    FileKind(String extension) {
        this.extension = extension;
    }

    String getExtension() {
        return extension;
    }
}
