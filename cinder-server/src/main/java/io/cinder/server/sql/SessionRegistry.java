package io.cinder.server.sql;

import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/// The open sessions of a node. Thread-safe.
public final class SessionRegistry {
    private final Map<Integer, Session> sessions = new ConcurrentSkipListMap<>();
    /// Starts at random, so that a `KILL` which a load balancer sends to another node hits no unrelated session.
    private final AtomicInteger lastSessionId = new AtomicInteger(new Random().nextInt(Integer.MAX_VALUE));

    public int allocateSessionId() {
        return lastSessionId.updateAndGet(id -> id % Integer.MAX_VALUE + 1);
    }

    /// @param disconnectAction closes the client's connection, for `KILL`
    public Session openSession(int sessionId, UserAccount account, String clientAddress, Runnable disconnectAction) {
        var session = new Session(sessionId, account, clientAddress, disconnectAction);
        sessions.put(sessionId, session);
        return session;
    }

    public void closeSession(Session session) {
        sessions.remove(session.getId(), session);
    }

    /// Returns all sessions for a cluster administrator, and a user's own sessions otherwise.
    List<Session> listVisibleSessions(UserAccount account) {
        boolean administrator = account.hasPrivilege(Privilege.ADMIN, Grant.ALL, Grant.ALL);
        return sessions.values().stream()
                .filter(session ->
                        administrator || session.getLoginAccount().name().equals(account.name()))
                .toList();
    }
}
