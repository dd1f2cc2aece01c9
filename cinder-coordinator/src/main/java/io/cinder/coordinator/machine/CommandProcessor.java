package io.cinder.coordinator.machine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.coordinator.VerifyLogPosition;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.transaction.PushCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/// Applies log entries to one generation of the state in memory. Confined to the event loop.
///
/// The leader, the followers and recovery all run this same code. A reload replaces the processor and all components,
/// whose constructors read the store, so no component needs code to reset itself.
public final class CommandProcessor {
    /// The outcomes of an entry's commands, in order.
    record EntryResult(List<CommandOutcome> outcomes) {}

    private record Envelope(Command<?> command) {}

    private record DecodedEntry(byte[] bytes, CommandBatch batch, List<Command<?>> commands) {}

    /// Twice the entries that a leader has in flight. A member that catches up has more, and decodes those later.
    private static final int MAX_PREPARED_ENTRY_COUNT = 8;

    private final StateStore store;
    private final HandlerRegistry handlers = new HandlerRegistry();
    private final DdlOutcomes ddlOutcomes;
    private final LeaderHistory leaderHistory;
    private final Deque<DecodedEntry> preparedEntries = new ArrayDeque<>();

    /// Derived at first use, when all components have registered their commands.
    private final Supplier<RecordCodec<Envelope>> commandCodec =
            Suppliers.memoize(() -> RecordCodec.of(Envelope.class, handlers.getCommandTypes()));

    public CommandProcessor(KeyValueStore keyValueStore) {
        store = new StateStore(keyValueStore);
        ddlOutcomes = new DdlOutcomes(store);
        leaderHistory = new LeaderHistory(store);
        handlers.addRead(VerifyLogPosition.class, leaderHistory::verifyPosition);
        handlers.addInternalCommand(LogTimeRecorder.RecordLogTime.class, _ -> {});
    }

    public StateStore getStore() {
        return store;
    }

    public LeaderHistory getLeaderHistory() {
        return leaderHistory;
    }

    public HandlerRegistry getHandlers() {
        return handlers;
    }

    /// Decodes an entry that awaits its commit, and lets other threads read the records that it will need.
    public void prepareEntry(byte[] entry) {
        if (preparedEntries.size() >= MAX_PREPARED_ENTRY_COUNT
                || (!preparedEntries.isEmpty()
                        && Arrays.equals(preparedEntries.getLast().bytes(), entry))) {
            return;
        }
        try {
            addPreparedEntry(decodeEntry(entry));
        } catch (CinderException _) {
            // The entry is of a later release, which matters only if it commits.
        }
    }

    /// Returns the bytes of an entry that this leader is about to append, and prepares it.
    ///
    /// @param commands those of `batch`; the ones of pushes come from a decoder, and so are used as they are
    byte[] prepareOwnEntry(CommandBatch batch, List<Command<?>> commands) {
        List<Command<?>> decoded = new ArrayList<>(commands.size());
        for (Command<?> command : commands) {
            decoded.add(
                    command instanceof PushCommand
                            ? command
                            : decodeCommand(batch.encodedCommands().get(decoded.size())));
        }
        byte[] entry = batch.encodeEntry();
        if (preparedEntries.size() < MAX_PREPARED_ENTRY_COUNT) {
            addPreparedEntry(new DecodedEntry(entry, batch, decoded));
        }
        return entry;
    }

    private void addPreparedEntry(DecodedEntry entry) {
        preparedEntries.add(entry);
        entry.commands().forEach(handlers::prefetchRecords);
        store.startPrefetches();
    }

    /// Applies a committed entry, and returns what [CommandBatcher] needs to answer its commands.
    public Object applyEntry(long logIndex, byte[] entry) {
        DecodedEntry decoded = takeDecodedEntry(entry);
        CommandBatch batch = decoded.batch();
        store.beginEntry(logIndex, batch);
        leaderHistory.recordEntry(batch);
        var outcomes = new ArrayList<CommandOutcome>(batch.encodedCommands().size());
        for (Command<?> command : decoded.commands()) {
            outcomes.add(
                    command instanceof DdlCommand ddl
                            ? ddlOutcomes.applyOnce(ddl.requestId(), () -> applyCommand(ddl))
                            : applyCommand(command));
        }
        store.finishEntry();
        return new EntryResult(outcomes);
    }

    /// Applies `commands` as one entry, for a tool that runs while the group is stopped. Returns their responses, or
    /// throws the first refusal.
    public List<Object> applyOfflineCommands(long logIndex, List<? extends Command<?>> commands) {
        EntryStamp stamp = store.getStamp();
        var batch = new CommandBatch(
                store.getFeatureLevel(),
                null,
                stamp.epochMillis(),
                stamp.logTimeMillis(),
                commands.stream().map(this::encodeCommand).toList(),
                store.getLogIndex(),
                CommandBatch.NO_NONCE);
        var result = (EntryResult) applyEntry(logIndex, batch.encodeEntry());
        return result.outcomes().stream()
                .map(outcome -> switch (outcome) {
                    case CommandOutcome.Applied(Object response) -> response;
                    case CommandOutcome.Refused(ErrorCode code, String message) ->
                        throw new CinderException(code, message);
                })
                .toList();
    }

    byte[] encodeCommand(Command<?> command) {
        return commandCodec.get().encode(new Envelope(command));
    }

    /// Discards the earlier prepared entries, which another leader has replaced.
    private DecodedEntry takeDecodedEntry(byte[] entry) {
        while (!preparedEntries.isEmpty()) {
            DecodedEntry prepared = preparedEntries.remove();
            if (Arrays.equals(prepared.bytes(), entry)) {
                return prepared;
            }
        }
        return decodeEntry(entry);
    }

    private DecodedEntry decodeEntry(byte[] entry) {
        CommandBatch batch = CommandBatch.decodeEntry(entry);
        StateStore.checkFeatureLevel(batch.featureLevel());
        return new DecodedEntry(
                entry, batch, List.copyOf(Lists.transform(batch.encodedCommands(), this::decodeCommand)));
    }

    private Command<?> decodeCommand(byte[] encodedCommand) {
        return commandCodec.get().decode(encodedCommand).command();
    }

    private CommandOutcome applyCommand(Command<?> command) {
        long initialWriteCount = store.getWriteCount();
        try {
            if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
                handlers.checkPreconditions(command);
            }
            return new CommandOutcome.Applied(handlers.handleRequest(command));
        } catch (CinderException failure) {
            // A fault of this member's store is no refusal: the other members would apply the command.
            if (KeyValueStore.isStoreFailure(failure) || store.getWriteCount() != initialWriteCount) {
                throw new IllegalStateException(
                        "Cannot apply command=%s at logIndex=%d"
                                .formatted(command.getClass().getSimpleName(), store.getLogIndex()),
                        failure);
            }
            return new CommandOutcome.Refused(failure.getCode(), failure.getMessage());
        }
    }
}
