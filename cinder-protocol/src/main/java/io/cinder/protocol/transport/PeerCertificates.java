package io.cinder.protocol.transport;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.netty.handler.ssl.SslContext;
import java.io.File;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/// Verifies the initiator of an internal connection as if it were the acceptor: the peers of a process must be able to
/// connect to it too. Thread-safe.
public final class PeerCertificates implements X509TrustManager {
    private static final Integer DNS_NAME_TYPE = 2;
    private static final Integer IP_ADDRESS_TYPE = 7;

    /// The key exchange, which TLS 1.3 does not derive from the certificate.
    private static final String AUTHENTICATION_TYPE = "UNKNOWN";

    /// Exposes the reader that initiators use. Unlike that of the JDK, it skips other PEM blocks, such as a private
    /// key.
    private abstract static class PemReader extends SslContext {
        static X509Certificate[] readCertificates(File file) throws CertificateException {
            return toX509Certificates(file);
        }
    }

    private final X509TrustManager authorities;

    private PeerCertificates(X509TrustManager authorities) {
        this.authorities = authorities;
    }

    /// Returns a trust manager for the PEM certificates in `authorityFile`.
    public static PeerCertificates loadAuthorities(File authorityFile) throws IOException {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate authority : PemReader.readCertificates(authorityFile)) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return new PeerCertificates((X509TrustManager) factory.getTrustManagers()[0]);
        } catch (GeneralSecurityException failure) {
            throw new IOException("Cannot read the certificates of tls-ca-file=" + authorityFile, failure);
        }
    }

    public boolean isTrusted(X509Certificate[] chain) {
        try {
            checkServerTrusted(chain, AUTHENTICATION_TYPE);
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    /// The certificate of a process need not allow client authentication.
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        checkServerTrusted(chain, AUTHENTICATION_TYPE);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        authorities.checkServerTrusted(chain, authenticationType);
    }

    /// Names no issuer, because an initiator would otherwise withhold a certificate of another one.
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }

    /// Throws unless the initiator has sent a certificate that names `host`.
    static void checkHost(SSLSession session, String host) throws ProtocolException {
        try {
            if (!namesHost((X509Certificate) session.getPeerCertificates()[0], host)) {
                throw new ProtocolException("The peer's certificate does not name its advertised-host=" + host);
            }
        } catch (SSLPeerUnverifiedException _) {
            throw new ProtocolException("The peer has sent no certificate; if its release precedes 0.3.0, upgrade it");
        } catch (CertificateException | InvalidNameException failure) {
            throw new ProtocolException("The peer's certificate has an invalid name: " + failure);
        }
    }

    /// Follows RFC 2818, as the JDK does for an acceptor.
    private static boolean namesHost(X509Certificate certificate, String host)
            throws CertificateException, InvalidNameException {
        if (InetAddresses.isInetAddress(host)) {
            return listAlternativeNames(certificate, IP_ADDRESS_TYPE).stream()
                    .filter(InetAddresses::isInetAddress)
                    .map(InetAddresses::forString)
                    .anyMatch(InetAddresses.forString(host)::equals);
        }
        List<String> names = listAlternativeNames(certificate, DNS_NAME_TYPE);
        if (names.isEmpty()) {
            names = new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(part -> part.getType().equalsIgnoreCase("CN"))
                            .map(part -> part.getValue().toString())
                            .toList();
        }
        return names.stream()
                .anyMatch(name -> matchesDnsName(name, CharMatcher.is('.').trimTrailingFrom(host)));
    }

    /// A `*` stands for any characters within one label.
    private static boolean matchesDnsName(String name, String host) {
        String regex = Splitter.on('*').splitToStream(name).map(Pattern::quote).collect(Collectors.joining("[^.]*"));
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE).matcher(host).matches();
    }

    private static List<String> listAlternativeNames(X509Certificate certificate, Integer type)
            throws CertificateException {
        return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                .flatMap(Collection::stream)
                .filter(entry -> type.equals(entry.getFirst()))
                .map(entry -> (String) entry.get(1))
                .toList();
    }
}
