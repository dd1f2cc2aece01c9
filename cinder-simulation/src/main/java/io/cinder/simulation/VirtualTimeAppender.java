package io.cinder.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import io.cinder.testkit.Simulation;
import java.util.Locale;
import org.slf4j.Logger;

/// Prints the log messages of all simulated processes, each with the virtual time and the name of its process.
final class VirtualTimeAppender extends AppenderBase<ILoggingEvent> {
    private final Simulation simulation;

    private VirtualTimeAppender(Simulation simulation) {
        this.simulation = simulation;
    }

    static void installAppender(LoggerContext logging, Simulation simulation, Level level) {
        var appender = new VirtualTimeAppender(simulation);
        appender.setContext(logging);
        appender.start();
        var rootLogger = logging.getLogger(Logger.ROOT_LOGGER_NAME);
        rootLogger.addAppender(appender);
        rootLogger.setLevel(level);
    }

    @Override
    protected void append(ILoggingEvent event) {
        String loggerName = event.getLoggerName();
        System.out.printf(
                Locale.ROOT,
                "%10.6f %-13s %-5s %s: %s%n",
                simulation.getNanoTime() / 1e9,
                simulation.findRunningProcessName().orElse("-"),
                event.getLevel(),
                loggerName.substring(loggerName.lastIndexOf('.') + 1),
                event.getFormattedMessage());
        if (event.getThrowableProxy() != null) {
            System.out.print(ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
    }
}
