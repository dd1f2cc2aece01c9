package io.cinder.client;

import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Measures the timeout of an attempt from its start, or from the last progress of its upload. Thread-safe.
final class AttemptTimer {
    private final Duration timeout;
    private volatile long progressNanos;
    private volatile @Nullable Throwable bodyFailure;

    AttemptTimer(Duration timeout) {
        this.timeout = timeout;
    }

    void recordProgress() {
        progressNanos = System.nanoTime();
    }

    long getRemainingNanos() {
        return TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - progressNanos);
    }

    /// Rethrows a failure of the body itself, unless that is an I/O error, which a retry may avoid.
    void checkBody() {
        if (bodyFailure instanceof RuntimeException failure && !(failure instanceof UncheckedIOException)) {
            throw failure;
        }
    }

    /// Returns a body that records progress whenever the connection takes a part of `body`.
    BodyPublisher observeBody(BodyPublisher body) {
        return new BodyPublisher() {
            @Override
            public long contentLength() {
                return body.contentLength();
            }

            @Override
            public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
                body.subscribe(new ProgressSubscriber(subscriber));
            }
        };
    }

    private final class ProgressSubscriber implements Flow.Subscriber<ByteBuffer> {
        private final Flow.Subscriber<? super ByteBuffer> target;

        ProgressSubscriber(Flow.Subscriber<? super ByteBuffer> target) {
            this.target = target;
        }

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            target.onSubscribe(subscription);
        }

        @Override
        public void onNext(ByteBuffer bytes) {
            recordProgress();
            target.onNext(bytes);
        }

        @Override
        public void onError(Throwable failure) {
            bodyFailure = failure;
            target.onError(failure);
        }

        @Override
        public void onComplete() {
            target.onComplete();
        }
    }
}
