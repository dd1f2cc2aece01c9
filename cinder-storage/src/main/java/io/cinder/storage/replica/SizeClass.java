package io.cinder.storage.replica;

/// The size of a rowset's segments, by which compaction decides how many of them a replica may have.
public enum SizeClass {
    /// The fixed cost of such a segment exceeds that of its rows, in a scan and in a merge.
    SMALL,
    /// A chunk of a large push, or a merge of tiny ones.
    MEDIUM,
    /// Several row groups, of which a narrow key range reads one.
    LARGE,
    /// Loads in pack files, of any size. They are neither limited nor merged while they are new.
    DEFERRED,
    /// Never merged, except to combine rows.
    FINAL
}
