package io.cinder.simulation.defect;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/// A deliberate bug. It exists only as a patch that is applied while classes load, so no release can contain it.
public enum Defect {
    /// The coordinator never finds a committed label.
    NO_LABEL_CHECK,
    /// Loader and coordinator take one replica for a majority.
    COMMIT_ON_ONE_ACKNOWLEDGEMENT,
    /// A replica answers for every version that it has heard of, whether or not it holds it.
    READ_ACROSS_GAP,
    /// A node starts every push at once.
    NO_ADMISSION,
    /// A `DELETE` also affects later loads whose transaction IDs were reserved before it.
    DELETE_RESERVED_IDS,

    /// A load goes to the table that had its name when the node last read the catalog.
    STALE_TABLE_NAME,

    /// A commit to several tables gives versions only to the first.
    COMMIT_FIRST_TABLE_ONLY,

    /// A record with an invalid element loses only that element.
    KEEP_INVALID_RECORDS,
    /// A commit without deltas leaves no gap in a materialized view.
    NO_VIEW_GAPS,

    /// A rewrite gives its rows the wrong versions.
    UNSHIFTED_REWRITE,

    /// The last change of a key wins, whatever its sequence.
    IGNORE_SEQUENCE,

    /// The rows of a reverted load still supersede others.
    REVERTED_ROWS_SUPERSEDE,

    /// The segment log acknowledges without a sync.
    NO_FSYNC;

    /// Returns the patched class file, or nothing if this defect does not change the class.
    ///
    /// @param className the binary name, with dots
    Optional<byte[]> patchClass(String className, byte[] classFile) {
        return Optional.ofNullable(getPatchesByClassName().get(className)).map(patch -> patch.applyTo(classFile));
    }

    private Map<String, ClassPatch> getPatchesByClassName() {
        return switch (this) {
            case NO_LABEL_CHECK ->
                Map.of(
                        "io.cinder.coordinator.label.LabelTable",
                        ClassPatch.replaceResult("findLoad", Defect::loadEmptyOptional));
            case COMMIT_ON_ONE_ACKNOWLEDGEMENT -> {
                ClassPatch patch = ClassPatch.replaceResult("getMajorityCount", CodeBuilder::iconst_1);
                yield Map.of(
                        "io.cinder.protocol.metadata.TabletDescriptor",
                        patch,
                        "io.cinder.coordinator.placement.TabletPlacement",
                        patch);
            }
            case READ_ACROSS_GAP -> {
                ClassPatch patch = ClassPatch.replaceCalls(
                        "getContiguousVersion",
                        (code, call) ->
                                code.invokevirtual(call.owner().asSymbol(), "getPublishedVersion", call.typeSymbol()));
                yield Map.of(
                        "io.cinder.storage.replica.SnapshotReader",
                        patch,
                        "io.cinder.storage.replica.LeasedSnapshot",
                        patch);
            }
            case NO_ADMISSION ->
                Map.of(
                        "io.cinder.load.admission.LoadAdmission$Ticket",
                        ClassPatch.replaceCalls(
                                "computeCost", (code, _) -> code.pop2().pop().lconst_0()));
            case DELETE_RESERVED_IDS ->
                Map.of(
                        "io.cinder.coordinator.transaction.TransactionIds",
                        ClassPatch.replaceResult("streamReservedIds", code -> {
                            ClassDesc stream = ClassDesc.of(LongStream.class.getName());
                            code.invokestatic(stream, "empty", MethodTypeDesc.of(stream), /* isInterface= */ true);
                        }));
            case STALE_TABLE_NAME ->
                Map.of(
                        "io.cinder.coordinator.catalog.TableState",
                        ClassPatch.replaceResult("isRenamedAfter", CodeBuilder::iconst_0));
            case COMMIT_FIRST_TABLE_ONLY ->
                Map.of(
                        "io.cinder.coordinator.transaction.TransactionCommitter",
                        ClassPatch.replaceCalls(
                                "listManifests",
                                (code, call) ->
                                        code.invokevirtual(call.owner().asSymbol(), "tablets", call.typeSymbol())));
            case KEEP_INVALID_RECORDS ->
                Map.of(
                        "io.cinder.load.pipeline.NestedEncoder",
                        ClassPatch.replaceCalls(
                                "rejectRecords", (code, _) -> code.pop2().pop2()));
            case NO_VIEW_GAPS ->
                Map.of(
                        "io.cinder.protocol.metadata.ViewCoverage",
                        ClassPatch.replaceResult("addGaps", code -> code.aload(0)));
            case UNSHIFTED_REWRITE ->
                Map.of(
                        "io.cinder.load.rewrite.RewriteAttempt",
                        ClassPatch.replaceCalls(
                                "getVersionShift", (code, _) -> code.pop().lconst_0()));
            case IGNORE_SEQUENCE ->
                Map.of(
                        "io.cinder.storage.segment.KeyPage",
                        ClassPatch.replaceResult("hasSequence", CodeBuilder::iconst_0));
            case REVERTED_ROWS_SUPERSEDE ->
                Map.of(
                        "io.cinder.storage.key.KeyView",
                        ClassPatch.replaceCalls(
                                "findRevertedVersions",
                                (code, call) -> code.pop()
                                        .invokevirtual(
                                                call.owner().asSymbol(),
                                                "getErasedReverts",
                                                MethodTypeDesc.of(
                                                        call.typeSymbol().returnType()))));
            case NO_FSYNC ->
                Map.of("io.cinder.storage.log.SegmentLog", ClassPatch.replaceCalls("sync", (code, _) -> code.pop()));
        };
    }

    private static void loadEmptyOptional(CodeBuilder code) {
        ClassDesc optional = ClassDesc.of(Optional.class.getName());
        code.invokestatic(optional, "empty", MethodTypeDesc.of(optional));
    }
}
