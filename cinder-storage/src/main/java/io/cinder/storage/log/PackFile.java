package io.cinder.storage.log;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.segment.PackDirectory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The file to which the large prepares of one tablet append, until it is closed. It belongs to the event loop.
public final class PackFile {
    final TabletId tabletId;
    final FileLease lease = new FileLease();
    final Set<TransactionId> transactionIds = new LinkedHashSet<>();

    /// The durable pages, which have no version yet.
    final List<PackDirectory.Page> pages = new ArrayList<>();

    /// The running writes, then those that wait for them.
    final List<PackWriter.Write> writes = new ArrayList<>();

    /// Null until the first write has ended.
    @Nullable
    DataFile file;

    /// The bytes of all segments that were written or queued.
    long acceptedBytes;

    long durableBytes;

    PackFile(TabletId tabletId) {
        this.tabletId = tabletId;
    }

    public TabletId getTabletId() {
        return tabletId;
    }

    public DataFile getFile() {
        return requireNonNull(file);
    }

    public Set<TransactionId> getTransactionIds() {
        return transactionIds;
    }

    public List<PackDirectory.Page> getPages() {
        return pages;
    }

    /// Returns false if the file should be emptied, and so must not get further pages or a directory.
    public boolean isUsable() {
        return file == null || !(file.isPurged() || file.isMissing());
    }

    /// Lets the file of a closed pack be deleted once it has no live segment.
    public void releaseFile() {
        lease.close();
    }
}
