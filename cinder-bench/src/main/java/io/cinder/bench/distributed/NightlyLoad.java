package io.cinder.bench.distributed;

import io.cinder.bench.workload.SalesDatabase;
import io.cinder.bench.workload.SalesTotal;
import io.cinder.client.ClientException;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// Loads [NightlyFiles] into the day before the live one, and checks that queries see none of their rows or all.
///
/// The loads of one database must not overlap in time.
final class NightlyLoad {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final ClientContext context;
    private final NightlyFiles files;
    private final URI fileUrl;
    private final String source;

    NightlyLoad(ClientContext context, NightlyFiles.Options options, URI fileUrl) {
        this.context = context;
        this.fileUrl = fileUrl;
        files = new NightlyFiles(options, context.getDay(), _ -> {});
        source = "%s WHERE sale_date = '%s'".formatted(SalesQuery.TABLE, NightlyFiles.getSaleDate(context.getDay()));
    }

    void loadFiles(String phaseName, int fileCount, PrintWriter output) {
        SalesDatabase database = context.database();
        SalesTotal initialTotal = database.fetchTotal(source);
        List<NightlyFiles.ObjectRange> objects =
                IntStream.range(0, fileCount).mapToObj(files::getObject).toList();
        SalesTotal expectedTotal =
                objects.stream().map(NightlyFiles.ObjectRange::total).reduce(initialTotal, SalesTotal::plus);
        String name = "%s: file load of %.1f GB"
                .formatted(
                        phaseName,
                        objects.stream()
                                        .mapToDouble(NightlyFiles.ObjectRange::sizeBytes)
                                        .sum()
                                / 1e9);
        var job = new RemoteFileLoad(database.getClient(), database.getName(), context.createName(phaseName));
        long startNanos = System.nanoTime();
        job.submit(
                SalesQuery.TABLE,
                List.of("s3://sales/%d/*.csv".formatted(fileCount)),
                Map.of(
                        "s3.endpoint", fileUrl.toString(),
                        "s3.region", "us-east-1",
                        "s3.access_key", "unused",
                        "s3.secret_key", "unused",
                        "use_path_style", "true"),
                Map.of());
        RunLog log = context.log();
        RemoteFileLoad.Status status;
        long endNanos;
        do {
            Waits.sleepFor(POLL_INTERVAL);
            status = job.fetchStatus().orElseThrow();
            endNanos = System.nanoTime();
            var progress = new RunEvent.FileProgress(
                    name, Waits.getSecondsSince(startNanos), status.state(), status.percent(), status.details());
            log.appendEvent(progress);
            output.printf("%.0f s: %s%n", progress.elapsedSeconds(), status);
            if (status.isRunning()) {
                checkAtomicity(initialTotal.rowCount(), expectedTotal.rowCount());
            }
        } while (status.isRunning());
        log.appendEvent(new RunEvent.Period(name, log.toMicros(startNanos), log.toMicros(endNanos)));
        for (String checkedSource : List.of(source, source + SalesQuery.BASE_ROWS_CONDITION)) {
            SalesTotal actualTotal = database.fetchTotal(checkedSource);
            if (!status.isFinished() || !actualTotal.equals(expectedTotal)) {
                database.recordWrongAnswer("%s ended with %s, and %s has %s; expected %s"
                        .formatted(name, status, checkedSource, actualTotal, expectedTotal));
            }
        }
        output.printf("%.0f s: checked the totals%n", Waits.getSecondsSince(startNanos));
    }

    private void checkAtomicity(long initialRowCount, long finalRowCount) {
        SalesDatabase database = context.database();
        long rowCount;
        try {
            rowCount = database.fetchRowCount(source);
        } catch (ClientException _) {
            // A refusal under overload is no wrong answer.
            return;
        }
        if (rowCount != initialRowCount && rowCount != finalRowCount) {
            database.recordWrongAnswer("During a file load, a query saw rowCount=%d; expected %d or %d"
                    .formatted(rowCount, initialRowCount, finalRowCount));
        }
    }
}
