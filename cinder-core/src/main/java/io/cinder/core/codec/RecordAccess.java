package io.cinder.core.codec;

/// Writes and reads the components of one record class. Immutable and thread-safe.
///
/// Its subclasses are [generated][AccessGenerator] in the packages of their records. Only for that reason are this
/// class and the types in its signatures public.
public abstract class RecordAccess {
    private static final ClassValue<RecordAccess> INSTANCES = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> type) {
            return new AccessGenerator(type).generateAccess();
        }
    };

    protected RecordAccess() {}

    static RecordAccess of(Class<?> type) {
        return INSTANCES.get(type);
    }

    /// @param codecs one for each component
    protected abstract Object readComponents(ValueCodec[] codecs, ValueReader reader);

    protected abstract void writeComponents(ValueCodec[] codecs, ValueWriter writer, Object value);
}
