package io.cinder.protocol.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.reflect.TypeToken;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.TypeId;

/// The wire identity and the codecs of a message class.
///
/// @param responseCodec the codec of [Empty] for a message that is not a [Request]
record MessageType(int typeId, String name, RecordCodec<Object> codec, RecordCodec<Object> responseCodec) {
    private static final ClassValue<MessageType> TYPES = new ClassValue<>() {
        @Override
        protected MessageType computeValue(Class<?> type) {
            TypeId typeId = type.getAnnotation(TypeId.class);
            checkArgument(typeId != null, "Message %s has no @TypeId", type);
            Class<?> responseType = Request.class.isAssignableFrom(type)
                    ? TypeToken.of(type)
                            .resolveType(Request.class.getTypeParameters()[0])
                            .getRawType()
                    : Empty.class;
            return new MessageType(
                    typeId.value(),
                    type.getName().substring(type.getPackageName().length() + 1).replace('$', '.'),
                    createCodec(type),
                    createCodec(responseType));
        }
    };

    static MessageType of(Class<?> type) {
        return TYPES.get(type);
    }

    @SuppressWarnings("unchecked") // The codec checks the class of each value at run time.
    private static RecordCodec<Object> createCodec(Class<?> type) {
        return (RecordCodec<Object>) RecordCodec.of(type);
    }
}
