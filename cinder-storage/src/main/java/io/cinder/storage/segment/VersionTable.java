package io.cinder.storage.segment;

import io.cinder.core.id.TransactionId;
import java.util.ArrayList;
import java.util.List;

/// Encodes the versions of a merged segment; see [SegmentFormat].
final class VersionTable {
    private VersionTable() {}

    static void write(List<SegmentVersion> versions, ByteWriter output) {
        int startPosition = output.getPosition();
        output.writeVarint(versions.size());
        long previousVersion = 0;
        long previousTransactionId = 0;
        for (SegmentVersion entry : versions) {
            output.writeVarint(entry.version() - previousVersion);
            output.writeSignedVarint(entry.transactionId().value() - previousTransactionId);
            output.writeVarint(entry.rowCount());
            previousVersion = entry.version();
            previousTransactionId = entry.transactionId().value();
        }
        output.writeChecksum(startPosition);
    }

    static List<SegmentVersion> read(ByteReader input) {
        int count = input.readCount();
        List<SegmentVersion> versions = new ArrayList<>(count);
        long version = 0;
        long transactionId = 0;
        for (int index = 0; index < count; index++) {
            version += input.readVarint();
            transactionId += input.readSignedVarint();
            versions.add(new SegmentVersion(version, new TransactionId(transactionId), input.readVarint()));
        }
        return versions;
    }
}
