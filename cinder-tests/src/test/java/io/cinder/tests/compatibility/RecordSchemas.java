package io.cinder.tests.compatibility;

import com.google.common.base.Splitter;
import com.google.common.reflect.TypeToken;
import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Describes the encoded form of a type as a list of properties, all of which later releases must keep.
final class RecordSchemas {
    static final Path DIRECTORY = Path.of("src", "test", "resources", "schemas");

    private static final Set<Class<?>> CONTAINER_TYPES = Set.of(List.class, Set.class, Map.class);

    private RecordSchemas() {}

    /// Returns the properties of each type in a file of [SchemaGenerator], by the type's binary name.
    static Map<String, List<String>> readSchemaFile(Path file) {
        try {
            return Splitter.onPattern("\\n(?=\\S)")
                    .splitToStream(Files.readString(file))
                    .map(schema -> schema.lines().map(String::strip).toList())
                    .collect(Collectors.toMap(List::getFirst, lines -> lines.subList(1, lines.size())));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static List<String> describeType(Class<?> type) {
        if (type.isEnum()) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> ((Enum<?>) constant).name())
                    .toList();
        }
        if (type.isInterface()) {
            return listSubtypes(type)
                    .map(subtype -> "permits " + removePackages(subtype.getName()))
                    .toList();
        }
        List<String> properties = new ArrayList<>();
        if (type.isAnnotationPresent(TypeId.class)) {
            properties.add("typeId " + type.getAnnotation(TypeId.class).value());
        }
        findResponseType(type).ifPresent(response -> properties.add("returns " + removePackages(response.getName())));
        List<String> components = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            components.add(describeComponent(components.size(), component));
        }
        // An identifier has no length prefix, so it cannot gain components.
        if (components.equals(List.of("0 int value")) || components.equals(List.of("0 long value"))) {
            properties.add("identifier");
        }
        properties.addAll(components);
        return properties;
    }

    /// Returns the reasons why `type` cannot exchange values with a release that had `releasedProperties`.
    static List<String> findViolations(Class<?> type, List<String> releasedProperties) {
        List<String> properties = describeType(type);
        List<String> violations = new ArrayList<>();
        releasedProperties.stream()
                .filter(property -> !properties.contains(property))
                .forEach(property -> violations.add("%s lost '%s'".formatted(type.getName(), property)));
        RecordComponent[] components = type.isRecord() ? type.getRecordComponents() : new RecordComponent[0];
        for (int index = 0; index < components.length; index++) {
            String property = describeComponent(index, components[index]);
            if (!releasedProperties.contains(property) && !hasDefaultValue(components[index])) {
                violations.add("%s gained '%s', which must be @Nullable".formatted(type.getName(), property));
            }
        }
        return violations;
    }

    static Optional<Class<?>> findResponseType(Class<?> type) {
        return type.isRecord() && Request.class.isAssignableFrom(type)
                ? Optional.of(TypeToken.of(type)
                        .resolveType(Request.class.getTypeParameters()[0])
                        .getRawType())
                : Optional.empty();
    }

    /// Returns the records that a sealed interface permits, directly or through other sealed interfaces.
    static Stream<Class<?>> listSubtypes(Class<?> type) {
        return type.isInterface() && type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(subtype -> subtype.isRecord() ? Stream.<Class<?>>of(subtype) : listSubtypes(subtype))
                        .distinct()
                : Stream.empty();
    }

    private static boolean hasDefaultValue(RecordComponent component) {
        Class<?> type = component.getType();
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class) || CONTAINER_TYPES.contains(type)) {
            return true;
        }
        return type.isRecord()
                ? Arrays.stream(type.getRecordComponents()).allMatch(RecordSchemas::hasDefaultValue)
                : !type.isEnum() && !type.isInterface();
    }

    /// The name is not encoded, but it reveals an exchange of two components of one type.
    private static String describeComponent(int index, RecordComponent component) {
        return index + " " + removePackages(component.getAnnotatedType().toString()) + " " + component.getName();
    }

    private static String removePackages(String typeName) {
        return typeName.replaceAll("\\b[a-z][a-z0-9]*\\.|\\(\\)", "");
    }
}
