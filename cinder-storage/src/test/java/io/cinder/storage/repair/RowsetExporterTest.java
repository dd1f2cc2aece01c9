package io.cinder.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.runtime.Environment;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.StorageConfig;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.FooterCache;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.VersionSet;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowsetExporterTest {
    private static final TableSchema SCHEMA =
            new TableSchema(1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(0), 1, null);
    private static final VersionSet STORED_VERSIONS = VersionSet.ofRange(1, 2);
    private static final VersionSet REQUESTED_VERSIONS = VersionSet.of(2);

    private final MemoryPool pool = MemoryPool.createRoot("compaction", 32 << 20);
    private final ExtractionMemory memory = new ExtractionMemory(pool);
    private final MergerPool mergers = new MergerPool();
    private final List<Rowset> rowsets = new ArrayList<>();

    @BeforeEach
    void mergeLargeAndSmallLoad() throws IOException {
        Environment environment = new Simulation(1).addProcess("node").getEnvironment();
        var directory =
                new DataDirectory(0, environment, StorageConfig.DEFAULT.files(), new FooterCache(environment.memory()));
        directory.open(1);
        try (SegmentFileWriter writer = directory.createWriter()) {
            mergers.mergeSegments(SCHEMA, List.of(encodeLoad(1, 100_000), encodeLoad(2, 10)), writer);
            rowsets.add(new Rowset(STORED_VERSIONS, null, List.of(writer.finishSegment())));
        }
    }

    @Test
    void sendsWholeRowsetWhileOtherExtractionsLeaveNoMemoryForScratchArrays() throws IOException {
        assertThat(memory.tryReserveBytes(24 << 20)).isTrue();
        assertThat(exportVersions()).isEqualTo(STORED_VERSIONS);

        memory.releaseBytes(20 << 20);
        assertThat(exportVersions()).isEqualTo(REQUESTED_VERSIONS);
        assertThat(pool.getUsedBytes()).isEqualTo(4 << 20);
    }

    @Test
    void runsOneExtractionWhileCompactionFillsThePool() throws IOException {
        pool.openReservation("a compaction").addBytes(pool.getLimitBytes());

        assertThat(exportVersions()).isEqualTo(REQUESTED_VERSIONS);
    }

    private VersionSet exportVersions() throws IOException {
        var exporter = new RowsetExporter(SCHEMA, REQUESTED_VERSIONS, 1 << 20, mergers, memory);
        return VersionSet.fromArray(exporter.exportRowsets(rowsets).getFirst().versionRanges());
    }

    private static SegmentSelection encodeLoad(long version, int rowCount) {
        ColumnBatch batch = ColumnBatch.create(SCHEMA.getColumnTypes(), rowCount);
        new Random(version).longs(rowCount).forEach(value -> batch.addRow(List.of(value)));
        Segment segment = Segment.open(SegmentSource.of(
                new BatchEncoder().encodeBatch(SCHEMA, batch).getFirst().bytes()));
        return new SegmentSelection(segment.bindVersion(version, new TransactionId(version)), VersionSet.ALL);
    }
}
