package io.cinder.coordinator.machine;

import io.cinder.coordinator.store.KeyValueStore;

/// The kinds of records in the store. Each key starts with its type's prefix, which never changes once released.
public enum RecordType {
    HEADER(1, KeyValueStore.Keyspace.STATE),
    COUNTER(2, KeyValueStore.Keyspace.STATE),
    DDL_OUTCOME(3, KeyValueStore.Keyspace.STATE),
    NODE(4, KeyValueStore.Keyspace.STATE),
    DATABASE(5, KeyValueStore.Keyspace.STATE),
    TABLE(6, KeyValueStore.Keyspace.STATE),
    PARTITION(7, KeyValueStore.Keyspace.STATE),
    TABLET_PLACEMENT(8, KeyValueStore.Keyspace.STATE),
    TABLET_VERSIONS(9, KeyValueStore.Keyspace.STATE),
    OPEN_TRANSACTION(10, KeyValueStore.Keyspace.STATE),
    LABEL(11, KeyValueStore.Keyspace.LABELS),
    CLOSED_TRANSACTION(12, KeyValueStore.Keyspace.HISTORY),
    LABEL_INDEX(13, KeyValueStore.Keyspace.HISTORY),
    BINDING(14, KeyValueStore.Keyspace.HISTORY),
    EPOCH_VERSIONS(15, KeyValueStore.Keyspace.STATE),
    ID_RESERVATION(19, KeyValueStore.Keyspace.STATE),
    LEADERSHIP(20, KeyValueStore.Keyspace.STATE),
    TWO_PHASE_EXPIRY(23, KeyValueStore.Keyspace.HISTORY),
    ROW_REMOVAL(30, KeyValueStore.Keyspace.STATE),
    VERSION_CHANGE(31, KeyValueStore.Keyspace.HISTORY),
    PARTITION_CHANGE(32, KeyValueStore.Keyspace.HISTORY),
    LAST_EXPIRED_CHANGE(33, KeyValueStore.Keyspace.STATE),
    VIEW(40, KeyValueStore.Keyspace.STATE),
    VIEW_COVERAGE(45, KeyValueStore.Keyspace.STATE),
    VIEW_GENERATIONS(46, KeyValueStore.Keyspace.STATE),
    FILE_LOAD(50, KeyValueStore.Keyspace.STATE),
    FILE_LOAD_SPLIT(51, KeyValueStore.Keyspace.STATE),
    FILE_LOAD_STATUS(52, KeyValueStore.Keyspace.STATE),
    FILE_LOAD_UPLOAD(53, KeyValueStore.Keyspace.STATE),
    FILE_LOAD_INPUT(54, KeyValueStore.Keyspace.STATE),
    FILE_LOAD_RESULT(55, KeyValueStore.Keyspace.STATE),
    FILE_LOAD_TABLET_INPUT(56, KeyValueStore.Keyspace.STATE),
    ROUTINE_LOAD(60, KeyValueStore.Keyspace.STATE),
    ROUTINE_LOAD_TOTALS(61, KeyValueStore.Keyspace.STATE),
    TOPIC_OFFSETS(62, KeyValueStore.Keyspace.STATE),
    SKIPPED_RECORD(63, KeyValueStore.Keyspace.STATE),
    PARTITION_POSITION(64, KeyValueStore.Keyspace.STATE),
    USER(70, KeyValueStore.Keyspace.STATE),
    REPOSITORY(90, KeyValueStore.Keyspace.STATE),
    BACKUP_JOB(91, KeyValueStore.Keyspace.STATE),
    BACKUP_TASK_RESULT(92, KeyValueStore.Keyspace.STATE),
    BACKUP_JOB_STATUS(93, KeyValueStore.Keyspace.STATE),
    RESTORED_LABELS(94, KeyValueStore.Keyspace.STATE),
    REMOVAL_RELEASE(95, KeyValueStore.Keyspace.STATE),
    TABLE_COPY(96, KeyValueStore.Keyspace.STATE),
    RESTORED_COMMIT_KIND(97, KeyValueStore.Keyspace.HISTORY),
    SUCCESSION(98, KeyValueStore.Keyspace.STATE),
    RECYCLE_BIN_ENTRY(110, KeyValueStore.Keyspace.STATE),
    AUDIT_ENTRY(111, KeyValueStore.Keyspace.STATE),
    RUNNING_STATEMENT(112, KeyValueStore.Keyspace.STATE),
    OVERWRITE(113, KeyValueStore.Keyspace.STATE),
    DELETED_LOADS(118, KeyValueStore.Keyspace.STATE),
    CLOCK_STEP(130, KeyValueStore.Keyspace.STATE),
    NODE_CLOCKS(134, KeyValueStore.Keyspace.STATE),
    KEY_CHANGES(140, KeyValueStore.Keyspace.STATE),
    SPLITS(141, KeyValueStore.Keyspace.STATE),
    BUCKET_SET(145, KeyValueStore.Keyspace.STATE),
    STORAGE_RESOURCE(194, KeyValueStore.Keyspace.STATE),
    STORAGE_POLICY(195, KeyValueStore.Keyspace.STATE),
    COOLDOWN_MARKS(196, KeyValueStore.Keyspace.STATE),
    REMOTE_RANGES(197, KeyValueStore.Keyspace.STATE),
    UNUSED_REMOTE_FILE(198, KeyValueStore.Keyspace.STATE),

    STANDBY(210, KeyValueStore.Keyspace.STATE),
    STANDBY_SOURCE(211, KeyValueStore.Keyspace.STATE),
    FOLLOWED_TABLE(212, KeyValueStore.Keyspace.STATE),
    FOLLOWED_PARTITION(213, KeyValueStore.Keyspace.STATE),
    STAGED_LABEL_RANGE(214, KeyValueStore.Keyspace.STATE),
    STAGED_LABEL_PAGE(215, KeyValueStore.Keyspace.HISTORY),
    LABEL_CHANGE(216, KeyValueStore.Keyspace.HISTORY);

    private final byte prefix;
    private final KeyValueStore.Keyspace keyspace;

    RecordType(int prefix, KeyValueStore.Keyspace keyspace) {
        this.prefix = (byte) prefix;
        this.keyspace = keyspace;
    }

    byte getPrefix() {
        return prefix;
    }

    KeyValueStore.Keyspace getKeyspace() {
        return keyspace;
    }
}
