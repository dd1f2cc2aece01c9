package io.cinder.server.console;

import com.google.common.io.Resources;
import io.cinder.server.http.Router;
import java.net.URL;
import java.util.List;

/// Serves the console's files. They hold no data, so they are public; the page sends credentials with each API call.
public final class ConsoleRoutes {
    private static final List<String> SCRIPT_NAMES = List.of(
            "api.js",
            "chart.js",
            "dom.js",
            "health.js",
            "labels.js",
            "listings.js",
            "main.js",
            "overview.js",
            "queries.js",
            "rates.js",
            "sql.js");
    /// Requiring Trusted Types without defining a policy makes every assignment of markup to the DOM fail.
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'";

    private ConsoleRoutes() {}

    public static void registerRoutes(Router router) {
        registerFile(router, "/", "index.html", "text/html");
        registerFile(router, "/console/console.css", "console.css", "text/css");
        registerFile(router, "/console/icon.svg", "icon.svg", "image/svg+xml");
        SCRIPT_NAMES.forEach(name -> registerFile(router, "/console/" + name, name, "text/javascript"));
    }

    private static void registerFile(Router router, String path, String fileName, String mediaType) {
        URL resource = Resources.getResource(ConsoleRoutes.class, fileName);
        router.addPublicRoute(path, exchange -> {
            exchange.setResponseHeader("content-security-policy", CONTENT_SECURITY_POLICY);
            exchange.setResponseHeader("cache-control", "no-cache");
            exchange.sendBytes(200, mediaType + "; charset=utf-8", Resources.toByteArray(resource));
        });
    }
}
