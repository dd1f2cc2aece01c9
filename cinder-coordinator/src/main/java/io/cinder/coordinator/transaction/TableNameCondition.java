package io.cinder.coordinator.transaction;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.Optional;

/// Requires that each table of a transaction still has the name under which its loader found it.
///
/// Every begin checks this, because the loader resolves names in a cached catalog. A load that adds rows then follows
/// its tables through renames. The commit checks again where a rename could change what the client has asked for: the
/// rows of an overwrite may derive from the table that had the name, and the later statements of an extensible
/// transaction resolve the name again. A two-phase one is checked at each write instead, so that a prepare stays
/// valid.
public record TableNameCondition(CatalogState catalog) implements CommitCondition {
    /// Returns the table of `target`, unless it was dropped or has had another name since the loader found it.
    Optional<TableState> findTable(WriteTarget target) {
        return catalog.findTable(target.tableId()).filter(table -> !table.isRenamedAfter(target.catalogVersion()));
    }

    /// Like [#findTable], but throws `TABLE_NOT_FOUND`, upon which the loader resolves the name again.
    TableState getTable(WriteTarget target) {
        return findTable(target)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TABLE_NOT_FOUND,
                        "The table with tableId=%s was dropped or renamed".formatted(target.tableId())));
    }

    @Override
    public Optional<String> findViolation(OpenTransaction transaction, CommitTransaction commit) {
        for (WriteTarget target : transaction.request().listTargets()) {
            Overwrite overwrite = target.overwrite();
            if (overwrite != null && isRenamedAfter(target, overwrite.unchangedSinceIndex())) {
                return Optional.of("The table was renamed during the overwrite");
            }
        }
        return transaction.twoPhase() == null ? findRename(transaction) : Optional.empty();
    }

    /// Describes a target of an extensible transaction that has been renamed since it joined.
    Optional<String> findRename(OpenTransaction transaction) {
        if (!transaction.request().isExtensible()) {
            return Optional.empty();
        }
        return transaction.request().listTargets().stream()
                .filter(target -> isRenamedAfter(target, target.catalogVersion()))
                .findFirst()
                .map(target ->
                        "The table with tableId=%s was renamed during the transaction".formatted(target.tableId()));
    }

    boolean isRenamedAfter(WriteTarget target, long logIndex) {
        return catalog.findTable(target.tableId())
                .filter(table -> table.isRenamedAfter(logIndex))
                .isPresent();
    }
}
