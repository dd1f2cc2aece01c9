package io.cinder.server;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/// Where the time of a process and its machine goes, from Linux's `/proc`. Other systems have no such samples.
final class HostMetrics {
    /// `USER_HZ`, which is 100 on every supported architecture.
    private static final double TICKS_PER_SECOND = 100;

    private static final Splitter FIELDS = Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();
    private static final Pattern THREAD_NUMBER = Pattern.compile("[-# \\d]+$");

    private HostMetrics() {}

    static void registerMetrics(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("cinder_thread_cpu_seconds")
                .help("CPU time of the running threads with this name, apart from their numbers")
                .labelNames("thread")
                .callback(callback -> readThreadSeconds().forEach((name, seconds) -> callback.call(seconds, name)))
                .register(registry);
        CounterWithCallback.builder()
                .name("cinder_host_cpu_seconds_total")
                .help("Time of all processors of the machine")
                .labelNames("mode")
                .callback(callback -> readLines("/proc/stat").stream().limit(1).forEach(line -> {
                    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
                    List<String> fields = FIELDS.splitToList(line);
                    callback.call(sumSeconds(fields, 1, 2, 3, 6, 7), "busy");
                    callback.call(sumSeconds(fields, 4), "idle");
                    callback.call(sumSeconds(fields, 5), "iowait");
                    callback.call(sumSeconds(fields, 8), "steal");
                }))
                .register(registry);
        CounterWithCallback.builder()
                .name("cinder_host_sent_bytes_total")
                .help("Bytes that the machine's busiest network interface other than loopback has sent")
                .callback(callback -> readLines("/proc/net/dev").stream()
                        .skip(2)
                        .map(FIELDS::splitToList)
                        .filter(fields -> !fields.getFirst().equals("lo"))
                        .mapToDouble(fields -> Double.parseDouble(fields.get(9)))
                        .max()
                        .ifPresent(callback::call))
                .register(registry);
        CounterWithCallback.builder()
                .name("cinder_host_tcp_segments_total")
                .help("TCP segments that the machine has sent, and those that it has retransmitted")
                .labelNames("kind")
                .callback(callback -> readLines("/proc/net/snmp").stream()
                        .filter(line -> line.startsWith("Tcp:"))
                        .skip(1)
                        .map(FIELDS::splitToList)
                        .forEach(fields -> {
                            // The first line names these fields OutSegs and RetransSegs.
                            callback.call(Double.parseDouble(fields.get(11)), "sent");
                            callback.call(Double.parseDouble(fields.get(12)), "retransmitted");
                        }))
                .register(registry);
        CounterWithCallback.builder()
                .name("cinder_process_written_bytes_total")
                .help("Bytes that this process has written to disks")
                .callback(callback -> readLines("/proc/self/io").stream()
                        .filter(line -> line.startsWith("write_bytes:"))
                        .forEach(line -> callback.call(
                                Double.parseDouble(FIELDS.splitToList(line).get(1)))))
                .register(registry);
    }

    private static Map<String, Double> readThreadSeconds() {
        Map<String, Double> secondsByName = new HashMap<>();
        for (String threadId : Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0])) {
            for (String line : readLines("/proc/self/task/" + threadId + "/stat")) {
                int nameEnd = line.lastIndexOf(')');
                String name = THREAD_NUMBER
                        .matcher(line.substring(line.indexOf('(') + 1, nameEnd))
                        .replaceFirst("");
                // The user and system times are fields 14 and 15, of which the name is the second.
                secondsByName.merge(
                        name.replace(' ', '-'),
                        sumSeconds(FIELDS.splitToList(line.substring(nameEnd + 1)), 11, 12),
                        Double::sum);
            }
        }
        return secondsByName;
    }

    private static double sumSeconds(List<String> fields, int... indexes) {
        long tickCount = 0;
        for (int index : indexes) {
            tickCount += Long.parseLong(fields.get(index));
        }
        return tickCount / TICKS_PER_SECOND;
    }

    /// Returns no lines for a thread that has ended, or on another system.
    private static List<String> readLines(String path) {
        try {
            return Files.readAllLines(Path.of(path));
        } catch (IOException _) {
            return List.of();
        }
    }
}
