package io.cinder.bench.stress;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.cinder.client.ClientConfig;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/// The client's side of the MySQL protocol, as far as a client that stalls needs it. No driver stops within a packet.
final class MysqlPackets {
    /// `CLIENT_PROTOCOL_41` and `CLIENT_SECURE_CONNECTION`.
    private static final int CAPABILITIES = 1 << 9 | 1 << 15;

    private static final int LOGIN_HEADER_BYTES = 32;
    private static final byte ERROR_HEADER = (byte) 0xFF;
    private static final byte COM_QUERY = 0x03;
    private static final byte COM_STMT_PREPARE = 0x16;

    private MysqlPackets() {}

    static void logIn(Socket socket, ClientConfig config) throws IOException {
        byte[] greeting = readPayload(socket);
        // The two parts of the challenge follow the server version at fixed offsets.
        int offset = Bytes.indexOf(greeting, (byte) 0) + 1 + Integer.BYTES;
        byte[] challenge = Bytes.concat(
                Arrays.copyOfRange(greeting, offset, offset + 8),
                Arrays.copyOfRange(greeting, offset + 27, offset + 39));
        byte[] proof = hashBytes(config.password().getBytes(UTF_8));
        byte[] mask = hashBytes(Bytes.concat(challenge, hashBytes(proof)));
        for (int index = 0; index < proof.length; index++) {
            proof[index] ^= mask[index];
        }
        byte[] header = ByteBuffer.allocate(LOGIN_HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(CAPABILITIES)
                .array();
        byte[] login = Bytes.concat(header, config.user().getBytes(UTF_8), new byte[] {0, (byte) proof.length}, proof);
        socket.getOutputStream().write(encodePacket(1, login));
        readPayload(socket);
    }

    static byte[] encodeQuery(String sql) {
        return encodePacket(0, Bytes.concat(new byte[] {COM_QUERY}, sql.getBytes(UTF_8)));
    }

    static byte[] encodePrepare(String sql) {
        return encodePacket(0, Bytes.concat(new byte[] {COM_STMT_PREPARE}, sql.getBytes(UTF_8)));
    }

    static byte[] encodePacket(int sequenceNumber, byte[] payload) {
        return ByteBuffer.allocate(Integer.BYTES + payload.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(sequenceNumber << 24 | payload.length)
                .put(payload)
                .array();
    }

    private static byte[] readPayload(Socket socket) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        byte[] payload = new byte[Integer.reverseBytes(input.readInt()) & 0xFFFFFF];
        input.readFully(payload);
        if (payload[0] == ERROR_HEADER) {
            String message = new String(payload, UTF_8);
            checkState(!message.contains("AUTHENTICATION_FAILED"), "Cannot log in: %s", message);
            throw new IOException(message);
        }
        return payload;
    }

    @SuppressWarnings("deprecation") // `mysql_native_password` is defined with SHA-1.
    private static byte[] hashBytes(byte[] bytes) {
        return Hashing.sha1().hashBytes(bytes).asBytes();
    }
}
