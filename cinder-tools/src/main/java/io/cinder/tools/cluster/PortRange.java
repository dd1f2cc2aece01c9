package io.cinder.tools.cluster;

import io.cinder.protocol.transport.Address;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/// Consecutive free loopback ports, reserved against other temporary clusters until it is closed.
///
/// A process's ports are unbound while it restarts. So the reservation is a socket on the last port of each process's
/// block, which the process does not use.
public final class PortRange implements Closeable {
    /// The range ends below the ports of outgoing connections, which start at 16,384 on some hosts.
    private static final int MIN_PORT = 10_000;

    private static final int MAX_PORT = 16_380;
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final int BLOCK_SIZE = ClusterInitializer.PORTS_PER_PROCESS;

    private final int basePort;
    private final List<ServerSocket> reservations = new ArrayList<>();

    private PortRange(int basePort) {
        this.basePort = basePort;
    }

    static PortRange reservePorts(int portCount) throws IOException {
        var random = new Random();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            var range = new PortRange(random.nextInt(MIN_PORT, MAX_PORT - portCount) / BLOCK_SIZE * BLOCK_SIZE);
            if (IntStream.range(range.basePort, range.basePort + portCount).allMatch(range::reserveBlockEnd)
                    && IntStream.range(range.basePort, range.basePort + portCount)
                            .allMatch(port -> isBlockEnd(port) || isPortFree(port))) {
                return range;
            }
            range.close();
        }
        throw new IOException("Found no %d consecutive free ports in %d..%d".formatted(portCount, MIN_PORT, MAX_PORT));
    }

    public static PortRange reserveAddresses(int addressCount) throws IOException {
        return reservePorts(Math.ceilDiv(addressCount, BLOCK_SIZE - 1) * BLOCK_SIZE);
    }

    /// Returns the addresses on which the owner of the range can listen.
    public List<Address> getAddresses() {
        return IntStream.range(basePort, basePort + reservations.size() * BLOCK_SIZE)
                .filter(port -> !isBlockEnd(port))
                .mapToObj(port -> new Address(ClusterInitializer.HOST, port))
                .toList();
    }

    static boolean isPortFree(int port) {
        try {
            bindPort(port).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    int getBasePort() {
        return basePort;
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket reservation : reservations) {
            reservation.close();
        }
    }

    private boolean reserveBlockEnd(int port) {
        try {
            return !isBlockEnd(port) || reservations.add(bindPort(port));
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isBlockEnd(int port) {
        return port % BLOCK_SIZE == BLOCK_SIZE - 1;
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.ofLiteral(ClusterInitializer.HOST));
    }
}
