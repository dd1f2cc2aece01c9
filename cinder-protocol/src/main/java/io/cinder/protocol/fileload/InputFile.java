package io.cinder.protocol.fileload;

/// A file of a load.
///
/// @param optionsIndex its element of [FileLoadSpec#inputOptions]
/// @param isSplittable a reader can start in the middle of it
public record InputFile(SourceFile source, int optionsIndex, boolean isSplittable) {}
