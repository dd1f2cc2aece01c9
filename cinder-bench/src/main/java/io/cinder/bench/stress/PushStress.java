package io.cinder.bench.stress;

import static io.cinder.bench.stress.StressClient.runConcurrently;

import com.github.luben.zstd.ZstdOutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;

/// Pushes that need far more memory than their size, or that are large and many.
record PushStress(StressClient client) {
    private static final int MB = 1_000_000;

    /// Each of 48,000 tablets gets about ten rows, in a segment of 102 columns.
    void pushSparseRows() {
        client.pushBody(StressTable.WIDE, PushBody.generateRows(client.random(), 25 * MB, 1_500));
    }

    void pushLargeBodies() {
        PushBody body = PushBody.generateRows(client.random(), 50 * MB, 1);
        runConcurrently(16, _ -> client.pushBody(StressTable.BULK, body));
    }

    void pushCompressedBodies() {
        PushBody lz4 = PushBody.compressRows(8_000, "lz4", LZ4FrameOutputStream::new);
        PushBody bzip2 = PushBody.compressRows(800, "bzip2", BZip2CompressorOutputStream::new);
        PushBody zstd = PushBody.compressRows(8_000, "zstd", output -> new ZstdOutputStream(output).setWindowLog(25));
        runConcurrently(128, _ -> client.pushBody(StressTable.BULK, lz4));
        runConcurrently(200, _ -> client.pushBody(StressTable.BULK, bzip2));
        runConcurrently(32, _ -> client.pushBody(StressTable.BULK, zstd));
    }

    /// Each expression is within the limit for computed strings, but all together need 500 MB.
    void pushExpandingTransforms() {
        String assignments = IntStream.range(0, StressTable.EXTRA_COLUMN_COUNT)
                .mapToObj(", extra_%d = LPAD(name, 5000, 'x')"::formatted)
                .collect(Collectors.joining());
        PushBody body = PushBody.generateRows(client.random(), 50_000, 1)
                .withHeader("columns", PushBody.COLUMN_NAMES + assignments);
        runConcurrently(16, _ -> client.pushBody(StressTable.PADDED, body));
    }

    /// Writes about 500,000 segments, and then reads all their footers.
    void pushManySegments() {
        PushBody body = PushBody.generateRows(client.random(), 2 * MB, 1_825);
        int pushCount = 0;
        while (pushCount < 70 && client.pushBody(StressTable.PARTITIONED, body).hasSucceeded()) {
            pushCount++;
        }
        client.sendSql("SELECT COUNT(*) FROM " + StressTable.PARTITIONED.getName());
    }
}
