package io.cinder.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;

/// One side of the first three frames of a connection, in which both sides prove that they know the cluster secret.
/// Integers are big-endian, and strings are as in `DataOutput.writeUTF`.
///
///     acceptor to initiator: Greeting := magic:int32 protocolVersion:int32 nonce:byte{32}
///     initiator to acceptor: Proof("initiator") Hello
///     acceptor to initiator: Proof("acceptor")
///
///     Hello       := Greeting trafficClass:string address:string
///     Proof(role) := HMAC-SHA256(clusterSecret, role ++ the acceptor's Greeting ++ Hello)
///
/// The nonces prevent replay and the role prevents reflection. The initiator proves first, so that connecting to a
/// port yields nothing to test guessed secrets against. Only TLS protects the frames that follow.
final class Handshake {
    static final int MAX_FRAME_BYTES = 1024;

    private static final int MAGIC = 0x434E4452; // "CNDR"
    private static final int PROTOCOL_VERSION = 1;
    private static final int MIN_PROTOCOL_VERSION = 1;
    private static final int NONCE_BYTES = 32;
    private static final int PROOF_BYTES = 32;

    private final Address localAddress;
    private final HashFunction hmac;
    private final byte[] localGreeting;
    private byte[] transcript = new byte[0];

    Handshake(TransportConfig config, SecureRandom random) {
        localAddress = config.localAddress();
        hmac = Hashing.hmacSha256(config.clusterSecret().getBytes(UTF_8));
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(MAGIC);
        output.writeInt(PROTOCOL_VERSION);
        output.write(nonce);
        localGreeting = output.toByteArray();
    }

    /// Returns the acceptor's first frame.
    byte[] getGreeting() {
        return localGreeting;
    }

    /// Returns the initiator's frame.
    byte[] answerGreeting(byte[] greeting, TrafficClass trafficClass) throws IOException {
        readGreeting(new DataInputStream(new ByteArrayInputStream(greeting)));
        ByteArrayDataOutput hello = ByteStreams.newDataOutput();
        hello.write(localGreeting);
        hello.writeUTF(trafficClass.name());
        hello.writeUTF(localAddress.toString());
        transcript = Bytes.concat(greeting, hello.toByteArray());
        return Bytes.concat(computeProof("initiator"), hello.toByteArray());
    }

    /// Checks the initiator's frame, and returns the route back to it.
    Route verifyInitiator(byte[] frame) throws IOException {
        var input = new DataInputStream(new ByteArrayInputStream(frame));
        byte[] proof = input.readNBytes(PROOF_BYTES);
        readGreeting(input);
        transcript = Bytes.concat(localGreeting, Arrays.copyOfRange(frame, PROOF_BYTES, frame.length));
        verifyProof("initiator", proof);
        TrafficClass trafficClass = TrafficClass.valueOf(input.readUTF());
        return new Route(Address.parse(input.readUTF()), trafficClass);
    }

    /// Returns the acceptor's second frame.
    byte[] computeAcceptorProof() {
        return computeProof("acceptor");
    }

    void verifyAcceptor(byte[] frame) throws ProtocolException {
        verifyProof("acceptor", frame);
    }

    private void verifyProof(String role, byte[] proof) throws ProtocolException {
        if (!MessageDigest.isEqual(computeProof(role), proof)) {
            throw new ProtocolException("The peer has a different cluster secret");
        }
    }

    private byte[] computeProof(String role) {
        return hmac.newHasher()
                .putString(role, UTF_8)
                .putBytes(transcript)
                .hash()
                .asBytes();
    }

    /// A peer with a newer version is accepted, because it either uses this version or closes the connection.
    private static void readGreeting(DataInputStream input) throws IOException {
        if (input.readInt() != MAGIC) {
            throw new ProtocolException("The peer does not use Cinder's internal protocol");
        }
        int protocolVersion = input.readInt();
        if (protocolVersion < MIN_PROTOCOL_VERSION) {
            throw new ProtocolException("The peer's protocolVersion=%d is below minProtocolVersion=%d"
                    .formatted(protocolVersion, MIN_PROTOCOL_VERSION));
        }
        input.skipNBytes(NONCE_BYTES);
    }
}
