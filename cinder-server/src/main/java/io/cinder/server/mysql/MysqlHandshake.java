package io.cinder.server.mysql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.security.Authenticator;
import io.cinder.server.sql.SessionVariables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.security.SecureRandom;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/// The connection phase: the greeting, the switch to TLS, and `mysql_native_password` authentication.
final class MysqlHandshake {
    private static final int CLIENT_LONG_PASSWORD = 1;
    private static final int CLIENT_LONG_FLAG = 1 << 2;
    private static final int CLIENT_CONNECT_WITH_DB = 1 << 3;
    private static final int CLIENT_PROTOCOL_41 = 1 << 9;
    private static final int CLIENT_SSL = 1 << 11;
    private static final int CLIENT_TRANSACTIONS = 1 << 13;
    private static final int CLIENT_SECURE_CONNECTION = 1 << 15;
    private static final int CLIENT_PLUGIN_AUTH = 1 << 19;
    private static final int SERVER_CAPABILITIES = CLIENT_LONG_PASSWORD
            | CLIENT_LONG_FLAG
            | CLIENT_CONNECT_WITH_DB
            | CLIENT_PROTOCOL_41
            | CLIENT_TRANSACTIONS
            | CLIENT_SECURE_CONNECTION
            | CLIENT_PLUGIN_AUTH;

    private static final int PROTOCOL_VERSION = 10;
    private static final String PLUGIN_NAME = "mysql_native_password";
    private static final int AUTH_SWITCH_HEADER = 0xFE;
    private static final int CHALLENGE_BYTES = 20;
    private static final int FIRST_CHALLENGE_BYTES = 8;
    /// Capabilities, maximum packet size, collation and filler.
    private static final int RESPONSE_HEADER_BYTES = 32;

    private static final int COLLATION_OFFSET = 8;
    /// Limits what an unauthenticated client can make the server allocate.
    private static final int MAX_PACKET_BYTES = 16 << 10;

    private final PacketChannel channel;
    private final @Nullable SSLSocketFactory tlsFactory;
    private final byte[] challenge = new byte[CHALLENGE_BYTES];

    /// @param databaseName empty if the client named none
    record Login(UserAccount account, String databaseName, int collationId) {}

    MysqlHandshake(PacketChannel channel, @Nullable SSLSocketFactory tlsFactory) {
        this.channel = channel;
        this.tlsFactory = tlsFactory;
        var random = new SecureRandom();
        // Drivers read the challenge as ASCII text.
        for (int index = 0; index < challenge.length; index++) {
            challenge[index] = (byte) random.nextInt('!', '~' + 1);
        }
    }

    Login authenticateClient(int sessionId, Authenticator authenticator) throws IOException {
        writeGreeting(sessionId);
        ByteBuf response = readHandshakeResponse();
        int capabilities = response.getIntLE(0);
        int collationId = response.getUnsignedByte(COLLATION_OFFSET);
        response.skipBytes(RESPONSE_HEADER_BYTES);
        String userName = Payload.readTerminatedString(response);
        byte[] proof = Payload.readPrefixedBytes(response);
        String databaseName =
                (capabilities & CLIENT_CONNECT_WITH_DB) != 0 ? Payload.readTerminatedString(response) : "";
        if ((capabilities & CLIENT_PLUGIN_AUTH) != 0
                && !Payload.readTerminatedString(response).equals(PLUGIN_NAME)) {
            proof = switchPlugin();
        }
        return new Login(
                authenticator
                        .authenticateMysqlResponse(userName, challenge, proof, channel.getClientAddress())
                        .join(),
                databaseName,
                collationId);
    }

    private void writeGreeting(int sessionId) throws IOException {
        int capabilities = SERVER_CAPABILITIES | (tlsFactory == null ? 0 : CLIENT_SSL);
        ByteBuf payload = channel.startPacket().writeByte(PROTOCOL_VERSION);
        Payload.writeTerminatedString(payload, SessionVariables.MYSQL_VERSION);
        payload.writeIntLE(sessionId)
                .writeBytes(challenge, 0, FIRST_CHALLENGE_BYTES)
                .writeByte(0)
                .writeShortLE(capabilities)
                .writeByte(ResponseWriter.UTF8_COLLATION_ID)
                .writeShortLE(ResponseWriter.STATUS_AUTOCOMMIT)
                .writeShortLE(capabilities >>> 16)
                .writeByte(CHALLENGE_BYTES + 1)
                .writeZero(10)
                .writeBytes(challenge, FIRST_CHALLENGE_BYTES, CHALLENGE_BYTES - FIRST_CHALLENGE_BYTES)
                .writeByte(0);
        Payload.writeTerminatedString(payload, PLUGIN_NAME);
        channel.endPacket();
        channel.flush();
    }

    private ByteBuf readHandshakeResponse() throws IOException {
        ByteBuf response = channel.readPacket(MAX_PACKET_BYTES);
        int capabilities = response.getIntLE(0);
        if ((capabilities & CLIENT_PROTOCOL_41) == 0) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "The client does not support MySQL protocol 4.1");
        }
        if (tlsFactory == null) {
            return response;
        }
        if ((capabilities & CLIENT_SSL) == 0) {
            throw new CinderException(ErrorCode.AUTHENTICATION_FAILED, "Access denied: this server requires TLS");
        }
        channel.startTls(tlsFactory);
        return channel.readPacket(MAX_PACKET_BYTES);
    }

    private byte[] switchPlugin() throws IOException {
        ByteBuf request = channel.startPacket().writeByte(AUTH_SWITCH_HEADER);
        Payload.writeTerminatedString(request, PLUGIN_NAME);
        request.writeBytes(challenge).writeByte(0);
        channel.endPacket();
        channel.flush();
        return ByteBufUtil.getBytes(channel.readPacket(MAX_PACKET_BYTES));
    }
}
