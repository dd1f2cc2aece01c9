package io.cinder.server.config;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.Files;
import io.cinder.protocol.transport.PeerCertificates;
import io.cinder.protocol.transport.TransportConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The TLS contexts of the newest usable version of a process's certificate, key and authority files. A connection
/// keeps the context with which it was opened. Thread-safe.
public final class TlsFiles implements TransportConfig.Tls {
    private static final Logger LOG = LoggerFactory.getLogger(TlsFiles.class);

    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);
    private static final Duration WARNING_INTERVAL = Duration.ofHours(1);

    /// Leaves room for a renewal after two thirds of the lifetime, which is common, also for a certificate of one day.
    private static final int WARNING_LIFETIME_DIVISOR = 5;

    private static final int MAX_BORINGSSL_CURVE_BITS = 384;

    private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(14);

    /// @param firstExpiring of the certificates in the chain
    /// @param isSelfTrusted whether the authority file trusts the chain
    private record Contexts(
            SSLSocketFactory socketFactory,
            SslContext server,
            SslContext acceptor,
            SslContext client,
            X509Certificate certificate,
            X509Certificate firstExpiring,
            boolean isSelfTrusted) {
        Instant getExpiryTime() {
            return firstExpiring.getNotAfter().toInstant();
        }

        boolean isExpiring() {
            Duration lifetime = Duration.between(firstExpiring.getNotBefore().toInstant(), getExpiryTime());
            Duration remaining = Duration.between(Instant.now(), getExpiryTime());
            return remaining.compareTo(MAX_WARNING_PERIOD) < 0
                    && remaining.compareTo(lifetime.dividedBy(WARNING_LIFETIME_DIVISOR)) < 0;
        }
    }

    /// Exposes Netty's PEM readers.
    private abstract static class PemReader extends SslContext {
        static X509Certificate[] readChain(File file) throws GeneralSecurityException {
            return toX509Certificates(file);
        }

        static PrivateKey readKey(File file) throws GeneralSecurityException, IOException {
            return toPrivateKey(file, null);
        }
    }

    private final File certificateFile;
    private final File keyFile;
    private final File authorityFile;
    private volatile Contexts contexts;

    /// Null if the files were unreadable.
    private @Nullable HashCode lastFilesHash;

    /// The start of the validity of a certificate that was installed before it.
    private Instant deferredReloadTime = Instant.MAX;

    TlsFiles(File certificateFile, File keyFile, File authorityFile) throws IOException {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        this.authorityFile = authorityFile;
        lastFilesHash = hashFiles();
        contexts = loadContexts();
    }

    @Override
    public SslContext serverContext() {
        return contexts.server();
    }

    @Override
    public SslContext acceptorContext() {
        return contexts.acceptor();
    }

    @Override
    public SslContext clientContext() {
        return contexts.client();
    }

    /// Returns the factory for the blocking sockets of the MySQL port.
    public SSLSocketFactory getSocketFactory() {
        return contexts.socketFactory();
    }

    /// Without TLS, the gauges show a certificate that never expires.
    public static void registerGauges(Optional<TlsFiles> tls, PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("cinder_tls_certificate_expiry_timestamp_seconds")
                .help("The Unix time at which the certificate chain in use expires")
                .callback(callback -> callback.call(
                        tls.map(files -> (double) files.contexts.getExpiryTime().getEpochSecond())
                                .orElse(Double.POSITIVE_INFINITY)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_tls_certificate_expiring")
                .help(
                        "1 if the certificate chain in use has less than 14 days and less than a fifth of its lifetime left")
                .callback(callback -> callback.call(
                        tls.filter(files -> files.contexts.isExpiring()).isPresent() ? 1 : 0))
                .register(registry);
    }

    /// Reloads changed files and logs an approaching expiry, until the process ends.
    public void startWatching() {
        var executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofVirtual().name("tls-files").factory());
        var _ = executor.scheduleWithFixedDelay(
                this::reloadIfChanged, 0, RELOAD_INTERVAL.toSeconds(), TimeUnit.SECONDS);
        var _ = executor.scheduleWithFixedDelay(
                this::warnIfExpiring, 0, WARNING_INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    private void reloadIfChanged() {
        HashCode filesHash = hashFiles();
        if (Objects.equals(filesHash, lastFilesHash) && Instant.now().isBefore(deferredReloadTime)) {
            return;
        }
        lastFilesHash = filesHash;
        deferredReloadTime = Instant.MAX;
        try {
            Contexts loaded = loadContexts();
            checkValidity(loaded.certificate());
            checkAuthority(loaded);
            contexts = loaded;
            LOG.info(
                    "Reloaded tls-certificate-file={}, which expires at {}", certificateFile, contexts.getExpiryTime());
        } catch (IOException | RuntimeException failure) {
            LOG.warn("The TLS files have changed, but the previous ones remain in use: {}", failure.getMessage());
        }
    }

    /// Every peer and client would refuse a certificate outside its validity.
    private void checkValidity(X509Certificate certificate) throws IOException {
        Instant startTime = certificate.getNotBefore().toInstant();
        Instant endTime = certificate.getNotAfter().toInstant();
        Instant now = Instant.now();
        if (now.isBefore(startTime)) {
            deferredReloadTime = startTime;
            throw new IOException(
                    "tls-certificate-file=%s is not valid before %s".formatted(certificateFile, startTime));
        }
        if (now.isAfter(endTime)) {
            throw new IOException("tls-certificate-file=%s expired at %s".formatted(certificateFile, endTime));
        }
    }

    /// Peers normally share the authority file, and would then refuse the certificate. They may have another, so a
    /// process whose file did not trust its previous certificate takes any.
    private void checkAuthority(Contexts loaded) throws IOException {
        if (contexts.isSelfTrusted() && !loaded.isSelfTrusted()) {
            throw new IOException(
                    "tls-ca-file=%s does not trust tls-certificate-file=%s".formatted(authorityFile, certificateFile));
        }
    }

    private void warnIfExpiring() {
        if (contexts.isExpiring()) {
            LOG.warn(
                    "The certificate is valid only until {}; replace tls-certificate-file={} and its key, which needs no restart",
                    contexts.getExpiryTime(),
                    certificateFile);
        }
    }

    /// Returns null for an unreadable file, whose cause [#loadContexts] reports.
    private @Nullable HashCode hashFiles() {
        try {
            return ByteSource.concat(
                            Files.asByteSource(certificateFile),
                            Files.asByteSource(keyFile),
                            Files.asByteSource(authorityFile))
                    .hash(Hashing.sha256());
        } catch (IOException _) {
            return null;
        }
    }

    private Contexts loadContexts() throws IOException {
        X509Certificate[] chain;
        PrivateKey key;
        try {
            chain = PemReader.readChain(certificateFile);
            key = PemReader.readKey(keyFile);
            if (!isKeyPair(key, chain[0].getPublicKey())) {
                throw new InvalidKeyException("The key does not belong to the certificate");
            }
        } catch (GeneralSecurityException failure) {
            throw new IOException(
                    "Cannot use tls-certificate-file=%s with tls-key-file=%s: %s"
                            .formatted(certificateFile, keyFile, failure.getMessage()),
                    failure);
        }
        // Internal connections keep the JDK, because BoringSSL refuses the other kinds of key in a peer too.
        SslProvider provider =
                suitsBoringSsl(chain[0].getPublicKey()) ? SslContext.defaultServerProvider() : SslProvider.JDK;
        var socketContext = (JdkSslContext) SslContextBuilder.forServer(key, chain)
                .sslProvider(SslProvider.JDK)
                .build();
        PeerCertificates authorities = PeerCertificates.loadAuthorities(authorityFile);
        return new Contexts(
                socketContext.context().getSocketFactory(),
                SslContextBuilder.forServer(key, chain).sslProvider(provider).build(),
                SslContextBuilder.forServer(key, chain)
                        .sslProvider(SslProvider.JDK)
                        .trustManager(authorities)
                        .clientAuth(ClientAuth.OPTIONAL)
                        .build(),
                SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .keyManager(key, chain)
                        .trustManager(authorityFile)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build(),
                chain[0],
                Collections.min(Arrays.asList(chain), Comparator.comparing(X509Certificate::getNotAfter)),
                authorities.isTrusted(chain));
    }

    /// BoringSSL is Netty's default where its library loads. Through Netty, it supports only the common kinds of key.
    private static boolean suitsBoringSsl(PublicKey key) {
        return key.getAlgorithm().equals("RSA")
                || (key instanceof ECPublicKey curveKey
                        && curveKey.getParams().getOrder().bitLength() <= MAX_BORINGSSL_CURVE_BITS);
    }

    /// A renewal replaces the two files one after the other, and a context with half of it would fail each handshake.
    private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) throws GeneralSecurityException {
        String keyAlgorithm = privateKey.getAlgorithm();
        Signature signature = Signature.getInstance(
                switch (keyAlgorithm) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA", "DSA" -> "SHA256with" + keyAlgorithm;
                    default -> keyAlgorithm;
                });
        signature.initSign(privateKey);
        byte[] signed = signature.sign();
        try {
            signature.initVerify(publicKey);
            return signature.verify(signed);
        } catch (InvalidKeyException | SignatureException _) {
            // The keys differ in algorithm or length.
            return false;
        }
    }
}
