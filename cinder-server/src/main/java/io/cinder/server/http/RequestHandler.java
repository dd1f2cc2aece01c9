package io.cinder.server.http;

import java.io.IOException;

/// Serves one route. It sends exactly one response, now or later; an exception that it throws becomes the response.
@FunctionalInterface
public interface RequestHandler {
    void handle(HttpExchange exchange) throws IOException;
}
