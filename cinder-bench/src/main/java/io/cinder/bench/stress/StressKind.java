package io.cinder.bench.stress;

/// One way in which clients can make a node allocate memory.
enum StressKind {
    SPARSE_PUSH,
    LARGE_PUSHES,
    COMPRESSED_PUSHES,
    EXPANDING_TRANSFORMS,
    MANY_SEGMENTS,
    LOOPING_JOINS,
    EXPANDING_QUERIES,
    LARGE_STATEMENTS,
    STALLED_HEADERS,
    STALLED_UPLOADS,
    UNREAD_RESPONSES,
    MYSQL_HANDSHAKES,
    MYSQL_STATEMENTS;

    /// Blocks for one round.
    void sendRequests(StressClient client) {
        switch (this) {
            case SPARSE_PUSH -> new PushStress(client).pushSparseRows();
            case LARGE_PUSHES -> new PushStress(client).pushLargeBodies();
            case COMPRESSED_PUSHES -> new PushStress(client).pushCompressedBodies();
            case EXPANDING_TRANSFORMS -> new PushStress(client).pushExpandingTransforms();
            case MANY_SEGMENTS -> new PushStress(client).pushManySegments();
            case LOOPING_JOINS -> new StatementStress(client).repeatJoins();
            case EXPANDING_QUERIES -> new StatementStress(client).sendExpandingQueries();
            case LARGE_STATEMENTS -> new StatementStress(client).sendLargeStatements();
            case STALLED_HEADERS -> new ConnectionStress(client).stallHeaders();
            case STALLED_UPLOADS -> new ConnectionStress(client).stallUploads();
            case UNREAD_RESPONSES -> new ConnectionStress(client).leaveResponsesUnread();
            case MYSQL_HANDSHAKES -> new ConnectionStress(client).stallMysqlHandshakes();
            case MYSQL_STATEMENTS -> new ConnectionStress(client).holdMysqlStatements();
        }
    }
}
