package io.cinder.core.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.reflect.TypeToken;
import io.cinder.core.codec.ContainerCodecs.CollectionCodec;
import io.cinder.core.codec.ContainerCodecs.InterfaceCodec;
import io.cinder.core.codec.ContainerCodecs.MapCodec;
import io.cinder.core.codec.ContainerCodecs.NullableCodec;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Derives the codecs of one root type and of the types that it contains. Not thread-safe.
final class CodecFactory {
    private final Collection<? extends Class<?>> listedSubtypes;
    private final Map<Class<?>, ValueCodec> recordCodecs = new HashMap<>();

    CodecFactory(Collection<? extends Class<?>> listedSubtypes) {
        this.listedSubtypes = listedSubtypes;
    }

    ValueCodec getCodec(Class<?> type) {
        if (type.isRecord()) {
            ValueCodec codec = recordCodecs.get(type);
            return codec != null ? codec : createRecordCodec(type);
        }
        if (type.isEnum()) {
            return createEnumCodec(type);
        }
        if (type.isInterface()) {
            return createInterfaceCodec(type);
        }
        ValueCodec codec = ScalarCodecs.findCodec(type);
        checkArgument(codec != null, "Cannot encode values of %s", type);
        return codec;
    }

    private ValueCodec createComponentCodec(AnnotatedType type) {
        Class<?> rawType = TypeToken.of(type.getType()).getRawType();
        ValueCodec codec;
        if (rawType == List.class || rawType == Set.class) {
            codec = new CollectionCodec(createArgumentCodec(type, 0), rawType == Set.class);
        } else if (rawType == Map.class) {
            codec = new MapCodec(createArgumentCodec(type, 0), createArgumentCodec(type, 1));
        } else {
            codec = getCodec(rawType);
        }
        return type.isAnnotationPresent(Nullable.class) ? new NullableCodec(codec) : codec;
    }

    private ValueCodec createArgumentCodec(AnnotatedType type, int argumentIndex) {
        return createComponentCodec(
                ((AnnotatedParameterizedType) type).getAnnotatedActualTypeArguments()[argumentIndex]);
    }

    private ValueCodec createRecordCodec(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        var componentCodecs = new ValueCodec[components.length];
        var codec = new ComponentsCodec(type, componentCodecs);
        recordCodecs.put(type, codec);
        Arrays.setAll(componentCodecs, index -> createComponentCodec(components[index].getAnnotatedType()));
        return codec;
    }

    private static <T> ValueCodec createEnumCodec(Class<T> type) {
        Map<String, T> constants = new HashMap<>();
        for (T constant : requireNonNull(type.getEnumConstants())) {
            constants.put(((Enum<?>) constant).name(), constant);
        }
        return ValueCodec.of(type, (writer, value) -> writer.writeString(((Enum<?>) value).name()), reader -> {
            String name = reader.readString();
            T constant = constants.get(name);
            checkArgument(constant != null, "unknown constant '%s' of %s", name, type);
            return constant;
        });
    }

    private ValueCodec createInterfaceCodec(Class<?> type) {
        Map<Class<?>, Integer> typeIds = new HashMap<>();
        Map<Integer, ValueCodec> codecs = new HashMap<>();
        findImplementations(type).distinct().forEach(subtype -> {
            TypeId typeId = subtype.getAnnotation(TypeId.class);
            checkArgument(typeId != null, "%s implements %s, but has no @TypeId", subtype, type);
            checkArgument(
                    !codecs.containsKey(typeId.value()), "Two subtypes of %s have typeId=%s", type, typeId.value());
            typeIds.put(subtype, typeId.value());
            codecs.put(typeId.value(), getCodec(subtype));
        });
        checkArgument(!codecs.isEmpty(), "%s is not sealed and has no listed subtypes", type);
        return new InterfaceCodec(type, typeIds, codecs);
    }

    private Stream<Class<?>> findImplementations(Class<?> type) {
        if (!type.isInterface()) {
            return Stream.of(type);
        }
        Collection<? extends Class<?>> candidates =
                type.isSealed() ? Arrays.asList(type.getPermittedSubclasses()) : listedSubtypes;
        return candidates.stream()
                .filter(candidate -> candidate != type && type.isAssignableFrom(candidate))
                .flatMap(this::findImplementations);
    }
}
