package io.cinder.protocol.fileload;

/// A file of a load.
///
/// @param optionsIndex its element of [FileLoadSpec#inputOptions]
/// @param isSplittable a reader can start in the middle of it
/// @param tableIndex the target of the job that gets its rows. A file with child tables is listed once for each
///     table.
public record InputFile(SourceFile source, int optionsIndex, boolean isSplittable, int tableIndex) {
    public InputFile(SourceFile source, int optionsIndex, boolean isSplittable) {
        this(source, optionsIndex, isSplittable, 0);
    }

    public InputFile withSource(SourceFile newSource) {
        return new InputFile(newSource, optionsIndex, isSplittable, tableIndex);
    }

    public InputFile withTableIndex(int newTableIndex) {
        return new InputFile(source, optionsIndex, isSplittable, newTableIndex);
    }
}
