package io.cinder.load.file;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.cinder.protocol.fileload.SourceFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/// Runs the calls of a task's source on other threads, so that a cancelled task frees its worker and its slot
/// although the store hangs. An abandoned read may still write to its target, which the task must therefore not
/// share.
///
/// @param usesSockets an interrupt closes the socket of a virtual thread, but nothing ends a call to a hung mount
record CancellableFileSource(FileSource source, TaskActivity activity, boolean usesSockets) implements FileSource {
    private static final long CHECK_INTERVAL_MILLIS = 100;

    /// Each holds a thread and a buffer until its mount answers.
    private static final int MAX_ABANDONED_CALL_COUNT = 8;

    private static final ExecutorService SOCKET_THREADS = Executors.newVirtualThreadPerTaskExecutor();
    private static final ExecutorService FILE_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("file-source-", 0).daemon().factory());
    private static final Set<Future<?>> ABANDONED_FILE_CALLS = ConcurrentHashMap.newKeySet();

    @Override
    public FileSource restrictToSubdirectory(Path subdirectory) {
        return source.restrictToSubdirectory(subdirectory).bindToTask(activity);
    }

    @Override
    public void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException {
        runCall(() -> {
            source.visitFiles(pattern, visitor);
            return pattern;
        });
    }

    @Override
    public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
        runCall(() -> {
            source.readRange(file, position, target);
            return target;
        });
    }

    @Override
    public void writeFile(String uri, byte[] contents) throws IOException {
        runCall(() -> {
            source.writeFile(uri, contents);
            return uri;
        });
    }

    @Override
    public void writeFileIfAbsent(String uri, byte[] contents) throws IOException {
        runCall(() -> {
            source.writeFileIfAbsent(uri, contents);
            return uri;
        });
    }

    @Override
    public void deleteFile(String uri) throws IOException {
        runCall(() -> {
            source.deleteFile(uri);
            return uri;
        });
    }

    @Override
    public FileUploads getUploads() {
        return new CancellableUploads(source.getUploads(), this);
    }

    @Override
    public void close() {
        source.close();
    }

    <T> T runCall(Callable<T> call) throws IOException {
        ABANDONED_FILE_CALLS.removeIf(Future::isDone);
        if (activity.checkCancelled()) {
            throw createCancellationError();
        }
        if (!usesSockets && ABANDONED_FILE_CALLS.size() >= MAX_ABANDONED_CALL_COUNT) {
            throw new SourceOutageException(
                    new IOException("The import directory has not answered callCount=" + ABANDONED_FILE_CALLS.size()));
        }
        Future<T> result = (usesSockets ? SOCKET_THREADS : FILE_THREADS).submit(call);
        while (!activity.isCancelled()) {
            try {
                return result.get(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                // The loop checks the cancellation again.
            } catch (ExecutionException failure) {
                Throwable cause = requireNonNull(failure.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IOException(cause);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        if (usesSockets) {
            result.cancel(/* mayInterruptIfRunning= */ true);
        } else {
            ABANDONED_FILE_CALLS.add(result);
        }
        throw createCancellationError();
    }

    private static IOException createCancellationError() {
        return new InterruptedIOException("The task is no longer needed");
    }
}
