package io.cinder.tools.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/// An HTTP request for [RawHttpClient]. Its fields are sent as they are, without escaping.
public record RawRequest(String method, String target, Map<String, String> headers, ByteBuffer body) {
    public static RawRequest ofGet(String target) {
        return new RawRequest("GET", target, Map.of(), ByteBuffer.allocate(0));
    }

    public static RawRequest ofPush(String database, String table, String label, ByteBuffer body) {
        return new RawRequest("PUT", "/api/" + database + "/" + table + "/loads/" + label, Map.of(), body);
    }

    public static RawRequest ofSql(String database, String sql) {
        return new RawRequest("POST", "/api/sql?database=" + database, Map.of(), UTF_8.encode(sql));
    }

    /// Makes a SQL request read each tablet only from its replica `replicaNumber`.
    public RawRequest withReplica(int replicaNumber) {
        return new RawRequest(method, target + "&replica=" + replicaNumber, headers, body);
    }

    public RawRequest withHeader(String name, String value) {
        Map<String, String> extended = new LinkedHashMap<>(headers);
        extended.put(name, value);
        return new RawRequest(method, target, extended, body);
    }

    public RawRequest withChunkedEncoding() {
        return withHeader("Transfer-Encoding", "chunked");
    }

    boolean isChunked() {
        return headers.containsKey("Transfer-Encoding");
    }
}
