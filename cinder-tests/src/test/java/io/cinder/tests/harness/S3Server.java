package io.cinder.tests.harness;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/// An object store on a loopback port, whose buckets are the subdirectories of a directory.
public record S3Server(S3Proxy proxy) implements Closeable {
    public static final String ACCESS_KEY = "loader";
    public static final String SECRET_KEY = "secret-of-the-test";

    public static S3Server start(Path directory) throws Exception {
        S3Proxy proxy = S3Proxy.builder()
                .blobStore(new FilesystemNio2BlobStore(directory.toString()))
                .endpoint(URI.create("http://127.0.0.1:0"))
                .awsAuthentication(AuthenticationType.AWS_V4, ACCESS_KEY, SECRET_KEY)
                .metricsEnabled(false)
                .build();
        proxy.start();
        return new S3Server(proxy);
    }

    public Map<String, String> createProperties(String secretKey) {
        return Map.of(
                "s3.endpoint",
                "http://127.0.0.1:" + proxy.getPort(),
                "s3.region",
                "us-east-1",
                "s3.access_key",
                ACCESS_KEY,
                "s3.secret_key",
                secretKey,
                "use_path_style",
                "true");
    }

    @Override
    public void close() throws IOException {
        try {
            proxy.stop();
        } catch (Exception failure) {
            throw new IOException(failure);
        }
    }
}
