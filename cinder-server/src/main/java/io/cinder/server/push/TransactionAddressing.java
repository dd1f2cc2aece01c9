package io.cinder.server.push;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.format.OptionReader;
import io.cinder.load.transaction.ReusedLabelFence;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.server.http.HttpExchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Optional;

/// Reads which transaction a request names, and makes a client replace a label with an ID.
///
/// A request that names a label may have been delayed until its client reused the label. The answer to it is therefore
/// a redirect that adds the ID of the label's current transaction. Only a client that still waits follows a redirect,
/// whatever a proxy does with its connection, and a request with an ID is harmless after any delay.
///
/// Without the header `txn_id`, the result depends on whether the label has been reused:
///
/// - For a label's first transaction, a rollback, `_cancel` or Doris abort is redirected with `txn_id`, and other
///   requests run.
/// - For a later one, a begin is redirected with `previous_txn_id`, and a Doris commit or abort is refused. Other
///   requests are redirected with `txn_id`: a load, or a prepare or commit before the transaction is prepared, only
///   after the checks of `ReusedLabelFence`.
/// - A committed label never names another transaction, so its prepare and commit are not redirected.
final class TransactionAddressing {
    static final String ID_PARAMETER = "txn_id";
    static final String PREVIOUS_ID_PARAMETER = "previous_txn_id";
    static final String TYPE_HEADER = "transaction_type";
    private static final int TEMPORARY_REDIRECT = 307;

    private TransactionAddressing() {}

    static TransactionSelector readSelector(HttpExchange exchange) {
        RequestChecks.checkParameters(exchange, ID_PARAMETER, "label");
        return findId(exchange, ID_PARAMETER)
                .<TransactionSelector>map(TransactionSelector.ById::new)
                .or(() -> findLabel(exchange).map(TransactionSelector.ByLabel::new))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "The header 'txn-id' or 'label' is required. " + OptionHeaders.PROXY_ADVICE));
    }

    static Optional<Label> findLabel(HttpExchange exchange) {
        return findParameter(exchange, "label").map(Label::parse);
    }

    /// Returns the table on which the transaction must have begun. A step of a multi-table one may name any table.
    static Optional<String> findTableName(HttpExchange exchange) {
        return exchange.findPathParameter("table")
                .or(() -> exchange.findHeader("table"))
                .filter(name -> !name.isEmpty() && !isMultiTable(exchange));
    }

    static boolean isMultiTable(HttpExchange exchange) {
        String type = OptionHeaders.findOption(exchange, TYPE_HEADER).orElse("");
        OptionReader.checkOption(
                type.isEmpty() || type.equalsIgnoreCase("multi"),
                "Invalid option %s='%s': expected multi".formatted(TYPE_HEADER, type));
        return !type.isEmpty();
    }

    static boolean namesOnlyLabel(HttpExchange exchange) {
        return findParameter(exchange, ID_PARAMETER).isEmpty();
    }

    /// The ID that a redirect adds to the query does not show that the client knew it.
    static Addressing getAddressing(HttpExchange exchange) {
        return OptionHeaders.findOption(exchange, ID_PARAMETER).isPresent() ? Addressing.ID : Addressing.LABEL;
    }

    /// Returns whether the request may be meant for an earlier transaction with the label of `status`.
    static boolean isAmbiguous(HttpExchange exchange, TransactionStatus status) {
        return namesOnlyLabel(exchange) && status.holdsReusedLabel();
    }

    static Optional<TransactionId> findId(HttpExchange exchange, String name) {
        return findParameter(exchange, name).map(text -> {
            Long id = Longs.tryParse(text);
            if (id == null) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION, "Invalid option %s='%s': expected an integer".formatted(name, text));
            }
            return new TransactionId(id);
        });
    }

    /// `X-Forwarded-For` needs no trusted proxy: a client that forges it could as well send `txn_id`.
    static ReusedLabelFence.Sender getSender(HttpExchange exchange) {
        String host = exchange.findHeader("x-forwarded-for")
                .map(hosts -> hosts.split(",", 2)[0].strip())
                .orElseGet(() ->
                        HostAndPort.fromString(exchange.getClientAddress()).getHost());
        return new ReusedLabelFence.Sender(host, exchange.getArrivalNanos());
    }

    /// The body is for a client that follows no redirects.
    static void sendRedirect(HttpExchange exchange, String parameterName, TransactionId id) {
        String labelParameter = exchange.findQueryParameter("label")
                .map(text -> "&label=" + Label.parse(text).text())
                .orElse("");
        String location = "%s?%s=%s%s".formatted(exchange.getRawPath(), parameterName, id, labelParameter);
        String message =
                "The label may name another transaction by now, so nothing was done. Follow the redirect, as with curl --location, or send the header '%s: %s'"
                        .formatted(parameterName.replace('_', '-'), id);
        exchange.setResponseHeader(HttpHeaderNames.LOCATION, location);
        exchange.sendJson(
                TEMPORARY_REDIRECT, ImmutableMap.of("Status", "FAILED", "Message", message, "Location", location));
    }

    private static Optional<String> findParameter(HttpExchange exchange, String name) {
        Optional<String> inQuery = exchange.findQueryParameter(name);
        Optional<String> inHeader = OptionHeaders.findOption(exchange, name);
        if (inQuery.isPresent() && inHeader.isPresent() && !inQuery.equals(inHeader)) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "The query parameter and the header '%s' differ".formatted(name));
        }
        return inQuery.or(() -> inHeader);
    }
}
