package io.cinder.coordinator.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.user.ChangeGrants;
import io.cinder.protocol.user.ChangePassword;
import io.cinder.protocol.user.CreateUser;
import io.cinder.protocol.user.DropUser;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.ReadUsers;
import io.cinder.protocol.user.UserAccount;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/// Stores users and their grants. Nodes enforce them. Confined to the event loop.
///
/// Other processes cache the accounts for 500 ms, so a statement that changes one waits that long before it returns.
public final class UserRegistry {
    /// Every node reads all accounts again after each change, which is about 2 MB at this count.
    private static final int MAX_USER_COUNT = 10_000;
    /// Each privilege check scans the user's grants.
    private static final int MAX_GRANTS_PER_USER = 256;

    private final StateStore store;
    private final StoredMap<UserAccount> storedAccounts;
    private final StoredCounter version;
    private final Map<String, UserAccount> accounts = new TreeMap<>();
    private final List<Runnable> revocationListeners = new ArrayList<>();

    public UserRegistry(StateStore store) {
        this.store = store;
        this.storedAccounts = store.openMap(RecordType.USER, UserAccount.class);
        this.version = store.openCounter("usersVersion");
        storedAccounts.forEachValue(account -> accounts.put(account.name(), account));
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(CreateUser.class, this::createUser);
        handlers.addDdlCommand(DropUser.class, this::dropUser);
        handlers.addDdlCommand(ChangePassword.class, this::changePassword);
        handlers.addDdlCommand(ChangeGrants.class, this::changeGrants);
        handlers.addRead(ReadUsers.class, this::readUsers);
    }

    void addRevocationListener(Runnable listener) {
        revocationListeners.add(listener);
    }

    Optional<UserAccount> findAccount(String name) {
        return Optional.ofNullable(accounts.get(name));
    }

    /// Returns 0 for `root` and for an unknown user.
    public long getCreationIndex(String name) {
        return findAccount(name).map(UserAccount::creationIndex).orElse(0L);
    }

    private void createUser(CreateUser command) {
        if (!accounts.containsKey(command.name())) {
            checkLimit("users", accounts.size() + 1, MAX_USER_COUNT);
            putAccount(
                    new UserAccount(command.name(), command.passwordHash(), List.of(), store.getLogIndexFromLevel3()));
        } else if (!command.ifNotExists()) {
            throw new CinderException(ErrorCode.ALREADY_EXISTS, "User '%s' already exists".formatted(command.name()));
        }
    }

    private void dropUser(DropUser command) {
        if (command.ifExists() && !accounts.containsKey(command.name())) {
            return;
        }
        accounts.remove(getAccount(command.name()).name());
        storedAccounts.deleteValue(command.name().getBytes(UTF_8));
        version.advanceTo(store.getLogIndex());
        revocationListeners.forEach(Runnable::run);
    }

    private void changePassword(ChangePassword command) {
        UserAccount account = getAccount(command.name());
        putAccount(new UserAccount(account.name(), command.passwordHash(), account.grants(), account.creationIndex()));
    }

    private void changeGrants(ChangeGrants command) {
        UserAccount account = getAccount(command.name());
        Set<Grant> grants = new LinkedHashSet<>(account.grants());
        for (Grant grant : command.grants()) {
            if (command.granted()) {
                grants.add(grant);
            } else if (!grants.remove(grant)) {
                // Success would suggest that access has ended, although a wider grant may still allow it.
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "User '%s' has no grant of %s on exactly %s.%s: SHOW GRANTS lists its grants"
                                .formatted(account.name(), grant.privilege(), grant.databaseName(), grant.tableName()));
            }
        }
        checkLimit("grants of one user", grants.size(), MAX_GRANTS_PER_USER);
        putAccount(
                new UserAccount(account.name(), account.passwordHash(), List.copyOf(grants), account.creationIndex()));
        if (!command.granted()) {
            revocationListeners.forEach(Runnable::run);
        }
    }

    private ReadUsers.Response readUsers(ReadUsers request) {
        boolean unchanged = request.knownVersion() == version.getValue();
        return new ReadUsers.Response(version.getValue(), unchanged ? null : List.copyOf(accounts.values()));
    }

    private UserAccount getAccount(String name) {
        return findAccount(name)
                .orElseThrow(
                        () -> new CinderException(ErrorCode.INVALID_ARGUMENT, "Unknown user '%s'".formatted(name)));
    }

    private void putAccount(UserAccount account) {
        accounts.put(account.name(), account);
        storedAccounts.putValue(account.name().getBytes(UTF_8), account);
        version.advanceTo(store.getLogIndex());
    }

    private static void checkLimit(String subject, int count, int maxCount) {
        if (count > maxCount) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED, "The number of %s is limited to %d".formatted(subject, maxCount));
        }
    }
}
