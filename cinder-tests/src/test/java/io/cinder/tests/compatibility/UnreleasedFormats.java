package io.cinder.tests.compatibility;

import com.google.common.base.Defaults;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.Buffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The record types, components and enum constants that the schema file of a release lacks. Thread-safe.
final class UnreleasedFormats {
    private final Map<String, List<String>> propertiesByType;

    private record Component(String name, Method accessor, boolean isReleased, boolean isNullable) {}

    private final ClassValue<List<Component>> componentsByType = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
            long releasedCount = propertiesByType.getOrDefault(type.getName(), List.of()).stream()
                    .filter(property -> Character.isDigit(property.charAt(0)))
                    .count();
            List<RecordComponent> components = List.of(type.getRecordComponents());
            components.forEach(component -> component.getAccessor().setAccessible(true));
            return components.stream()
                    .map(component -> new Component(
                            formatName(type) + "." + component.getName(),
                            component.getAccessor(),
                            components.indexOf(component) < releasedCount,
                            component.getAnnotatedType().isAnnotationPresent(Nullable.class)))
                    .toList();
        }
    };

    UnreleasedFormats(Path schemaFile) {
        propertiesByType = RecordSchemas.readSchemaFile(schemaFile);
    }

    static String formatName(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    }

    /// Reports the name of each part of `value` that the release would refuse or skip. An added component counts unless
    /// it has the value that its absence decodes to.
    void findUses(@Nullable Object value, Consumer<String> nameConsumer) {
        switch (value) {
            case Record record
            when propertiesByType.containsKey(record.getClass().getName()) -> {
                for (Component component : componentsByType.get(record.getClass())) {
                    if (component.isReleased()) {
                        findUses(readComponent(record, component), nameConsumer);
                    } else if (!hasDefaultValue(record, component)) {
                        nameConsumer.accept(component.name());
                    }
                }
            }
            case Record record -> nameConsumer.accept(formatName(record.getClass()));
            case Enum<?> constant
            when !propertiesByType
                    .getOrDefault(constant.getDeclaringClass().getName(), List.of())
                    .contains(constant.name()) ->
                nameConsumer.accept(formatName(constant.getDeclaringClass()) + "." + constant.name());
            case Collection<?> elements -> elements.forEach(element -> findUses(element, nameConsumer));
            case Map<?, ?> entries -> findUses(Arrays.asList(entries.keySet(), entries.values()), nameConsumer);
            case null, default -> {}
        }
    }

    private boolean hasDefaultValue(Record record, Component component) {
        Object value = readComponent(record, component);
        if (value == null || component.isNullable()) {
            return value == null;
        }
        Class<?> type = component.accessor().getReturnType();
        return switch (value) {
            case Record nested -> componentsByType.get(type).stream().allMatch(part -> hasDefaultValue(nested, part));
            case Collection<?> elements -> elements.isEmpty();
            case Map<?, ?> entries -> entries.isEmpty();
            case String text -> text.isEmpty();
            case Buffer buffer -> !buffer.hasRemaining();
            case BitSet bits -> bits.isEmpty();
            case Duration duration -> duration.isZero();
            default -> type.isArray() ? Array.getLength(value) == 0 : value.equals(Defaults.defaultValue(type));
        };
    }

    private static @Nullable Object readComponent(Record record, Component component) {
        try {
            return component.accessor().invoke(record);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("Cannot read component=" + component.name(), failure);
        }
    }
}
