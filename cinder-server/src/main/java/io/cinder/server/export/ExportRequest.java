package io.cinder.server.export;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.query.DivisibleResult;
import java.time.Duration;
import java.util.List;

/// The messages with which the node of an export has another one write a part. They need `Feature.EXPORTS`.
sealed interface ExportRequest extends Message {
    /// A part is cancelled after this long without a request.
    Duration LEASE_TIME = Duration.ofSeconds(30);

    /// A request is answered when its part ends, or else after this long.
    Duration MAX_RESPONSE_DELAY = Duration.ofSeconds(1);

    /// @param index differs for each attempt, so no two write the same file
    record PartId(String exportId, int index) {}

    /// @param token see [FileUploads#publishUpload]
    record UploadedFile(String uri, String token, long rowCount, long sizeBytes) {}

    /// @param files empty unless `isFinished`
    record PartStatus(boolean isFinished, List<UploadedFile> files) {
        static final PartStatus RUNNING = new PartStatus(false, List.of());
    }

    @TypeId(1990)
    record StartPart(ExportSpec spec, int partIndex, DivisibleResult rows, String user, Duration timeout)
            implements ExportRequest, Request<PartStatus> {
        PartId getPartId() {
            return new PartId(spec.exportId(), partIndex);
        }

        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.DATA;
        }
    }

    @TypeId(1991)
    record PollPart(PartId partId) implements ExportRequest, Request<PartStatus> {}

    @TypeId(1992)
    record CancelPart(PartId partId) implements ExportRequest {}
}
