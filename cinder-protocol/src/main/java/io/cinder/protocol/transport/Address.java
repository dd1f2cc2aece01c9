package io.cinder.protocol.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;

/// The host and port on which a process accepts internal connections.
public record Address(String host, int port) {
    public static Address parse(String text) {
        HostAndPort parsed = HostAndPort.fromString(text);
        checkArgument(parsed.hasPort(), "Address '%s' has no port", text);
        return new Address(parsed.getHost(), parsed.getPort());
    }

    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
