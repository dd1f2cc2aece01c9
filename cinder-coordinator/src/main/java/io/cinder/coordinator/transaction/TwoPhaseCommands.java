package io.cinder.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.FinishWrite;
import io.cinder.protocol.twophase.GetTransactionStatus;
import io.cinder.protocol.twophase.PrepareTransaction;
import io.cinder.protocol.twophase.RollBackTransaction;
import io.cinder.protocol.twophase.StartWrite;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.twophase.TwoPhaseState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Applies the commands of a two-phase transaction other than its commit, which is an ordinary one. Confined to the
/// event loop.
///
/// A command whose precondition does not hold changes nothing. Each returns the resulting status, so a repeated
/// command learns what its first copy did.
///
/// The log holds a transaction's manifest after each load. To prepare or commit, any node reads it, collects new
/// acknowledgements from the current replicas, and logs one entry. A move swaps a replica in only once it holds the
/// prepared segments, and the old replica stays until all current ones do.
public final class TwoPhaseCommands {
    /// Two checkpoints of each of 10,000 sink tasks.
    private static final int MAX_TRANSACTION_COUNT = 20_000;

    /// Prepared transactions need not expire, so a client that abandons them must not use up the cluster's limit.
    private static final int MAX_TRANSACTION_COUNT_PER_USER = 5_000;

    /// Until its commit, no compaction merges a segment. It takes about 500 bytes of heap on each of its replicas, and
    /// 400 on the leader, with their confirmations.
    private static final int MAX_SEGMENT_COUNT = 320_000;

    /// The user's limit of transactions, with 32 tablets each.
    private static final int MAX_SEGMENT_COUNT_PER_USER = 160_000;

    /// Each write adds a segment per tablet, and they all reach compaction at once. The largest push adds more.
    private static final int MAX_WRITE_COUNT = 1000;

    private final TransactionCommands commands;
    private final OpenTransactions transactions;
    private final TransactionStatusReader statuses;
    private final LayoutCondition layoutCondition;
    private final QuorumCheck quorumCheck;
    private final NodeRegistry nodes;

    public TwoPhaseCommands(NodeRegistry nodes, TransactionCommands commands, TransactionStatusReader statuses) {
        this.nodes = nodes;
        this.commands = commands;
        this.statuses = statuses;
        this.transactions = statuses.transactions();
        this.layoutCondition = new LayoutCondition(statuses.catalog(), statuses.tablets());
        this.quorumCheck = new QuorumCheck(nodes, statuses.tablets());
    }

    public void registerHandlers(HandlerRegistry handlers) {
        registerSegmentLimits(handlers);
        handlers.addRead(GetTransactionStatus.class, statuses::readStatus);
        handlers.addCommand(BeginTwoPhase.class, this::beginTransaction);
        handlers.addCommand(StartWrite.class, this::startWrite);

        handlers.addCommand(FinishWrite.class, this::finishWrite);
        handlers.addCommand(PrepareTransaction.class, this::prepareTransaction);
        handlers.addCommand(RollBackTransaction.class, this::rollBackTransaction);
    }

    private BeginTwoPhase.Response beginTransaction(BeginTwoPhase command) {
        BeginTransaction begin = command.begin();
        nodes.checkCurrent(begin.loader());
        TableDescriptor table = command.databaseId() == null
                ? commands.getTables(begin).getFirst().getDescriptor()
                : null;
        DatabaseId databaseId = table == null ? requireNonNull(command.databaseId()) : table.databaseId();
        Label label = requireNonNull(begin.label());
        Optional<TransactionStatus> holder =
                statuses.findLabelHolder(databaseId, label, table == null ? null : table.id());
        if (holder.isPresent()) {
            boolean isRepeated = transactions.findByRequest(begin).isPresent();
            return new BeginTwoPhase.Response(
                    isRepeated ? BeginTwoPhase.Outcome.OPENED : BeginTwoPhase.Outcome.LABEL_HELD, holder.get());
        }
        Optional<TransactionStatus> previous = statuses.findLastClosed(databaseId, label);
        if (command.writer() == null
                && previous.isPresent()
                && !previous.get().id().equals(command.previousId())) {
            return new BeginTwoPhase.Response(BeginTwoPhase.Outcome.WRONG_PREVIOUS_ID, previous.get());
        }
        if (transactions.getTwoPhaseCount() >= MAX_TRANSACTION_COUNT) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The cluster already has the maximum of %d open two-phase transactions"
                            .formatted(MAX_TRANSACTION_COUNT));
        }
        if (transactions.getFeatureLevel() >= FeatureLevel.LEVEL_2
                && transactions.getTwoPhaseCount(begin.userName()) >= MAX_TRANSACTION_COUNT_PER_USER) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "User '%s' already has the maximum of %d open two-phase transactions; commit or abort those that information_schema.loads lists as PREPARED"
                            .formatted(begin.userName(), MAX_TRANSACTION_COUNT_PER_USER));
        }
        OpenTransaction transaction = commands.openTransaction(databaseId, begin);
        var emptyCommit = CommitTransaction.of(
                transaction.id(),
                label,
                Fingerprint.NONE,
                LoadCounters.ZERO,
                listWrites(transaction, List.of()),
                List.of(),
                null);
        boolean hasLevel3 = transactions.getFeatureLevel() >= FeatureLevel.LEVEL_3;
        transactions.setTwoPhaseState(
                hasLevel3 && table != null
                        ? transaction.withOrigin(table.getName(), command.preparedByLoader())
                        : transaction,
                recordAddressing(
                        new TwoPhaseState(
                                emptyCommit,
                                0,
                                command.writer(),
                                false,
                                List.of(),
                                null,
                                hasLevel3 ? command.preparedTimeout() : null),
                        command.addressing()),
                command.idleTimeout());
        return new BeginTwoPhase.Response(BeginTwoPhase.Outcome.OPENED, statuses.getStatus(transaction.id()));
    }

    private TransactionStatus startWrite(StartWrite command) {
        nodes.checkCurrent(command.writer().loader());
        return changeUnprepared(command.transactionId(), (transaction, twoPhase) -> {
            if (!isIdleAfter(twoPhase.state(), command.writeCount())) {
                return;
            }
            if (command.writeCount() >= MAX_WRITE_COUNT) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "transactionId=%s already has the maximum of %d loads"
                                .formatted(transaction.id(), MAX_WRITE_COUNT));
            }
            Optional<String> rename = new TableNameCondition(statuses.catalog()).findRename(transaction);
            if (rename.isPresent()) {
                transactions.abortTransaction(transaction, rename.get());
                return;
            }
            OpenTransaction extended = commands.extendTransaction(transaction, command.targets());
            TwoPhaseState state = twoPhase.state();
            if (!extended.equals(transaction)) {
                state = state.withWrites(listWrites(extended, state.commit().listWrites()));
            }
            transactions.setTwoPhaseState(
                    extended,
                    recordAddressing(state.withWriter(command.writer()), command.addressing()),
                    twoPhase.idleTimeout());
        });
    }

    /// Returns one write for each target: that of `earlierWrites`, or else an empty one.
    private List<TableWrite> listWrites(OpenTransaction transaction, List<TableWrite> earlierWrites) {
        Map<TableId, TableWrite> writesByTable = Maps.uniqueIndex(earlierWrites, TableWrite::tableId);
        return transaction.request().listTargets().stream()
                .map(WriteTarget::tableId)
                .map(tableId -> writesByTable.containsKey(tableId)
                        ? writesByTable.get(tableId)
                        : new TableWrite(
                                tableId,
                                statuses.catalog()
                                        .findTable(tableId)
                                        .map(table -> table.getDescriptor()
                                                .getSchema()
                                                .version())
                                        .orElse(0),
                                List.of()))
                .toList();
    }

    /// The limits do not count the load itself, so the next one is refused before it writes segments, which would take
    /// memory until their removal. A repeated command adds nothing, and passes.
    private void registerSegmentLimits(HandlerRegistry handlers) {
        handlers.addPrecondition(BeginTwoPhase.class, command -> {
            BeginTransaction begin = command.begin();
            // The client needs the ID of a label's holder, to abort it.
            boolean isLabelOpen = statuses.catalog()
                    .findTable(begin.tableId())
                    .filter(table -> !transactions
                            .copyAttempts(table.getDescriptor().databaseId(), begin.label())
                            .isEmpty())
                    .isPresent();
            if (!isLabelOpen) {
                checkSegmentCounts(begin.userName());
            }
        });
        handlers.addPrecondition(
                StartWrite.class,
                command -> checkSegmentCounts(
                        command.transactionId(),
                        state -> !state.prepared() && isIdleAfter(state, command.writeCount())));
        handlers.addPrecondition(
                FinishWrite.class,
                command -> checkSegmentCounts(
                        command.commit().transactionId(),
                        state -> command.writer().equals(state.writer())));
    }

    private void checkSegmentCounts(TransactionId id, Predicate<TwoPhaseState> isChanged) {
        transactions
                .findTransaction(id)
                .filter(transaction -> transaction.twoPhase() != null
                        && isChanged.test(transaction.twoPhase().state()))
                .ifPresent(
                        transaction -> checkSegmentCounts(transaction.request().userName()));
    }

    private void checkSegmentCounts(String userName) {
        checkSegmentCount(
                "user '%s'".formatted(userName),
                transactions.getRecordedSegmentCount(userName),
                MAX_SEGMENT_COUNT_PER_USER);
        checkSegmentCount("the cluster", transactions.getRecordedSegmentCount(), MAX_SEGMENT_COUNT);
    }

    private static void checkSegmentCount(String owner, int count, int maxCount) {
        if (count >= maxCount) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The open two-phase transactions of %s have %d segments, and the limit is %d; commit or abort those that information_schema.loads lists as PREPARED, or send fewer loads into fewer partitions"
                            .formatted(owner, count, maxCount));
        }
    }

    private TransactionStatus finishWrite(FinishWrite command) {
        CommitTransaction commit = command.commit()
                .withAcknowledgements(List.of())
                .withViewDeltas(command.commit().viewDeltas());
        return changeUnprepared(commit.transactionId(), (transaction, twoPhase) -> {
            if (command.writer().equals(twoPhase.state().writer())) {
                var payloadHashes = new ArrayList<>(twoPhase.state().payloadHashes());
                if (transactions.getFeatureLevel() >= FeatureLevel.LEVEL_2) {
                    payloadHashes.add(command.payloadHash());
                }
                Duration preparedTimeout =
                        command.preparedTimeout() != null && transactions.getFeatureLevel() >= FeatureLevel.LEVEL_3
                                ? command.preparedTimeout()
                                : twoPhase.state().preparedTimeout();
                var idle = new TwoPhaseState(
                        commit,
                        twoPhase.state().writeCount() + 1,
                        null,
                        false,
                        List.copyOf(payloadHashes),
                        twoPhase.state().addressing(),
                        preparedTimeout);
                layoutCondition
                        .findViolation(transaction, commit)
                        .ifPresentOrElse(
                                violation -> transactions.abortTransaction(transaction, violation),
                                () -> transactions.setTwoPhaseState(transaction, idle, twoPhase.idleTimeout()));
            }
        });
    }

    private TransactionStatus prepareTransaction(PrepareTransaction command) {
        return changeUnprepared(command.transactionId(), (transaction, twoPhase) -> {
            CommitTransaction commit = twoPhase.state().commit();
            if (isIdleAfter(twoPhase.state(), command.writeCount())
                    && quorumCheck.hasQuorum(commit.withAcknowledgements(command.acknowledgements()))) {
                transactions.setTwoPhaseState(
                        transaction,
                        recordAddressing(
                                twoPhase.state().toPrepared(twoPhase.findViewDeltas(transactions.getLogTimeMillis())),
                                command.addressing()),
                        command.timeout().equals(PrepareTransaction.NO_TIMEOUT)
                                ? Objects.requireNonNullElse(twoPhase.state().preparedTimeout(), command.timeout())
                                : command.timeout());
            }
        });
    }

    private TransactionStatus rollBackTransaction(RollBackTransaction command) {
        String reason = "User '%s' aborted the transaction".formatted(command.userName());
        transactions
                .findTransaction(command.transactionId())
                .filter(transaction -> !command.namesReusedLabel()
                        || transaction.twoPhase() == null
                        || transaction.twoPhase().state().addressing() != Addressing.ID)
                .ifPresent(transaction -> transactions.abortTransaction(transaction, reason));
        return statuses.getStatus(command.transactionId());
    }

    private TwoPhaseState recordAddressing(TwoPhaseState state, @Nullable Addressing addressing) {
        return state.addressing() == null && transactions.getFeatureLevel() >= FeatureLevel.LEVEL_3
                ? state.withAddressing(addressing)
                : state;
    }

    private TransactionStatus changeUnprepared(
            TransactionId id, BiConsumer<OpenTransaction, OpenTransaction.TwoPhase> change) {
        transactions
                .findTransaction(id)
                .filter(transaction -> transaction.twoPhase() != null && !transaction.isPrepared())
                .ifPresent(transaction -> change.accept(transaction, requireNonNull(transaction.twoPhase())));
        return statuses.getStatus(id);
    }

    private static boolean isIdleAfter(TwoPhaseState state, int writeCount) {
        return state.writer() == null && state.writeCount() == writeCount;
    }
}
