package io.cinder.core.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPriorityTest {
    private static final int MAX_NICE_VALUE = 19;

    /// Counted from the first field after the thread's name; see proc_pid_stat(5).
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void changesOnlyTheCallingThread() throws Exception {
        int initialValue = readNiceValue();
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            thread.submit(() -> ThreadPriority.increaseNiceValue(3)).get();
            thread.submit(() -> ThreadPriority.increaseNiceValue(3)).get();

            assertThat(thread.submit(ThreadPriorityTest::readNiceValue).get())
                    .isEqualTo(Math.min(initialValue + 3, MAX_NICE_VALUE));
        }
        assertThat(readNiceValue()).isEqualTo(initialValue);
    }

    @Test
    void changesOnlyTheThreadsWithTheNamePrefix() throws Exception {
        int initialValue = readNiceValue();
        try (ExecutorService named = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("lowered-", 1).factory());
                ExecutorService other = Executors.newSingleThreadExecutor()) {
            named.submit(ThreadPriorityTest::readNiceValue).get();
            other.submit(() -> ThreadPriority.increaseNiceValues("lowered", 3)).get();

            assertThat(named.submit(ThreadPriorityTest::readNiceValue).get())
                    .isEqualTo(Math.min(initialValue + 3, MAX_NICE_VALUE));
            assertThat(other.submit(ThreadPriorityTest::readNiceValue).get()).isEqualTo(initialValue);
        }
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        String fields = status.substring(status.lastIndexOf(')') + 2);
        return Integer.parseInt(Splitter.on(' ').splitToList(fields).get(NICE_FIELD_INDEX));
    }
}
