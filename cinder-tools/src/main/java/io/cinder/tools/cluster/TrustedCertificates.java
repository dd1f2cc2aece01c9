package io.cinder.tools.cluster;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/// Reads the certificates against which a command verifies servers.
public final class TrustedCertificates {
    private TrustedCertificates() {}

    /// @param authorityFile PEM certificates, as in the setting `tls-ca-file`
    public static SSLContext loadContext(Path authorityFile) throws IOException {
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorityFile.toFile())
                .build();
        return context.context();
    }
}
