package io.cinder.server;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.reflect.ClassPath;
import com.google.common.reflect.Reflection;
import io.cinder.core.batch.VectorSupport;
import io.cinder.server.http.HttpServer;
import io.cinder.server.http.Router;
import io.cinder.server.memory.ClientMemory;
import io.cinder.server.security.Authenticator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;

/// Loads the classes that a node's first requests need, which would otherwise delay them by about a second. Every call
/// blocks.
final class RequestPathWarmUp {
    private static final List<String> PACKAGE_PREFIXES = List.of(
            "io.cinder.protocol.",
            "io.cinder.load.pipeline.",
            "io.cinder.load.push.",
            "io.cinder.load.transaction.",
            "io.cinder.query.",
            "io.cinder.server.http.",
            "io.cinder.server.push.");

    private static final String REQUEST =
            "PUT / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

    private RequestPathWarmUp() {}

    static void initializeClasses() {
        try {
            ClassPath.from(RequestPathWarmUp.class.getClassLoader()).getAllClasses().stream()
                    .filter(type -> PACKAGE_PREFIXES.stream().anyMatch(type.getName()::startsWith))
                    // Vector kernels cannot be linked without their module.
                    .filter(type ->
                            VectorSupport.IS_ENABLED || !type.getSimpleName().startsWith("Vector"))
                    .forEach(type -> Reflection.initialize(type.load()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// Gets a JSON error from a temporary server, which has no routes.
    static void exerciseHttpServer(Authenticator authenticator, ClientMemory memory) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var server =
                        new HttpServer(new InetSocketAddress(loopback, 0), null, new Router(), authenticator, memory);
                var socket = new Socket(loopback, server.getPort())) {
            socket.getOutputStream().write(REQUEST.getBytes(UTF_8));
            checkState(socket.getInputStream().read() >= 0, "The warm-up request got no response");
        }
    }
}
