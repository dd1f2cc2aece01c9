package io.cinder.bench.control;

import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.system.DurableFiles;
import io.cinder.tools.support.JsonText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/// The labels that a [LabelFiller] committed, with consecutive transaction IDs.
public record LabelFill(long tableId, long firstTransactionId, long labelCount) {
    private static final String FILE_NAME = "label-fill.json";

    public static LabelFill readFrom(Path clusterDirectory) throws IOException {
        return JsonText.parseValue(Files.readString(clusterDirectory.resolve(FILE_NAME)), LabelFill.class);
    }

    void writeTo(Path clusterDirectory) throws IOException {
        DurableFiles.writePrivateFile(clusterDirectory.resolve(FILE_NAME), JsonText.formatLine(this));
    }

    public List<SampledLabel> sampleLabels() {
        return LongStream.iterate(0, number -> number < labelCount, number -> number + SampledLabel.INTERVAL)
                .mapToObj(number -> new SampledLabel(
                        new TableId(tableId),
                        LoadTarget.createLabel(number),
                        new TransactionId(firstTransactionId + number)))
                .toList();
    }
}
