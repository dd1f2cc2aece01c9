package io.cinder.tools.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Figures of local processes. Those from `/proc/PID/status` are zero on systems other than Linux.
public final class ProcessStatistics {
    private static final Pattern PEAK_RESIDENT_SIZE = Pattern.compile("VmHWM:\\s*(\\d+) kB");

    private ProcessStatistics() {}

    public static long getPeakResidentBytes(long pid) {
        Matcher matcher = PEAK_RESIDENT_SIZE.matcher(readStatus(pid));
        return matcher.find() ? Long.parseLong(matcher.group(1)) << 10 : 0;
    }

    public static double getCpuSeconds(long pid) {
        return ProcessHandle.of(pid)
                        .flatMap(handle -> handle.info().totalCpuDuration())
                        .orElseThrow()
                        .toMillis()
                / 1e3;
    }

    static boolean isStopped(long pid) {
        return readStatus(pid).contains("State:\tT");
    }

    private static String readStatus(long pid) {
        try {
            return Files.readString(Path.of("/proc", String.valueOf(pid), "status"));
        } catch (IOException _) {
            return "";
        }
    }
}
