package io.cinder.testkit;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/// The view that one run of a process has of a [SimulatedDisk].
final class MountedDisk implements Disk {
    private final SimulatedDisk device;
    private final Namespace namespace;
    private final int generation;
    // Deleted files that open handles can still change; their bytes are no longer counted.
    private final Set<Inode> deletedInodes = Collections.newSetFromMap(new WeakHashMap<>());

    MountedDisk(SimulatedDisk device, Namespace namespace, int generation) {
        this.device = device;
        this.namespace = namespace;
        this.generation = generation;
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        device.beginChange(generation);
        getInode(Namespace.getParent(path), true);
        if (exists(path)) {
            throw new FileAlreadyExistsException(path);
        }
        device.checkFreeInode();
        var inode = new Inode(false);
        namespace.changeEntry(inode, null, path);
        return new OpenFile(path, inode);
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        device.beginRead(generation);
        return new OpenFile(path, getInode(path, false));
    }

    @Override
    public boolean exists(String path) throws IOException {
        device.checkMounted(generation);
        return namespace.getEntries().containsKey(path);
    }

    @Override
    public void createDirectories(String path) throws IOException {
        if (!exists(path)) {
            String parent = Namespace.getParent(path);
            createDirectories(parent);
            device.beginChange(generation);
            namespace.addDurableEntry(path, new Inode(true));
        }
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        device.beginRead(generation);
        getInode(path, true);
        return namespace.listDirectory(path);
    }

    @Override
    public long getChangeStamp(String path) throws IOException {
        return listDirectory(path).hashCode();
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        device.beginChange(generation);
        Inode inode = getInode(sourcePath, false);
        getInode(Namespace.getParent(targetPath), true);
        if (exists(targetPath) && !targetPath.equals(sourcePath)) {
            releaseInode(getInode(targetPath, false));
        }
        namespace.changeEntry(inode, sourcePath, targetPath);
    }

    @Override
    public void delete(String path) throws IOException {
        device.beginChange(generation);
        Inode inode = namespace.getEntries().get(path);
        if (inode == null) {
            return;
        }
        if (inode.isDirectory() && !namespace.listDirectory(path).isEmpty()) {
            throw new DirectoryNotEmptyException(path);
        }
        releaseInode(inode);
        namespace.changeEntry(inode, path, null);
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        device.beginSync(generation);
        getInode(path, true);
        namespace.syncDirectory(path);
    }

    @Override
    public long getUsableBytes() {
        return Math.max(0, device.getCapacityBytes() - device.getUsedBytes());
    }

    @Override
    public long getCapacityBytes() {
        return device.getCapacityBytes();
    }

    private Inode getInode(String path, boolean directory) throws IOException {
        Inode inode = namespace.getEntries().get(path);
        if (inode == null || inode.isDirectory() != directory) {
            throw new NoSuchFileException(path);
        }
        return inode;
    }

    private void releaseInode(Inode inode) throws IOException {
        deletedInodes.add(inode);
        device.allocateBytes(-inode.getSizeBytes());
    }

    private final class OpenFile implements DiskFile {
        private final String path;
        private final Inode inode;
        private boolean closed;

        OpenFile(String path, Inode inode) {
            this.path = path;
            this.inode = inode;
        }

        @Override
        public void readFully(long position, ByteBuffer target) throws IOException {
            device.beginRead(generation);
            if (position + target.remaining() > getSizeBytes()) {
                throw new EOFException("Cannot read lengthBytes=%d at position=%d of path=%s with sizeBytes=%d"
                        .formatted(target.remaining(), position, path, inode.getSizeBytes()));
            }
            device.findHardware().ifPresent(hardware -> hardware.recordRead(target.remaining()));
            inode.readBytes((int) position, target);
        }

        @Override
        public void writeFully(long position, ByteBuffer source) throws IOException {
            device.beginChange(generation);
            accountSize(Math.max(getSizeBytes(), position + source.remaining()));
            device.findHardware().ifPresent(hardware -> hardware.recordWrite(source.remaining()));
            inode.writeBytes(Math.toIntExact(position), source);
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            device.beginSync(generation);
            device.syncFile(path, inode);
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            device.beginChange(generation);
            accountSize(Math.min(getSizeBytes(), sizeBytes));
            inode.truncate(sizeBytes);
        }

        @Override
        public long getSizeBytes() throws IOException {
            checkOpen();
            return inode.getSizeBytes();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void accountSize(long newSizeBytes) throws IOException {
            if (!deletedInodes.contains(inode)) {
                device.allocateBytes(newSizeBytes - inode.getSizeBytes());
            }
        }

        private void checkOpen() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
        }
    }
}
