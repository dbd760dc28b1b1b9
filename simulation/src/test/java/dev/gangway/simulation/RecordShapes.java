package dev.gangway.simulation;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.gangway.protocol.wire.Since;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes records and the types that they contain, without what a later cluster version has appended. */
final class RecordShapes {
    private static final TypeFactory TYPES = TypeFactory.defaultInstance();

    private final Map<Class<?>, String> declarations = new HashMap<>();

    /** Adds a declaration for each record, enum and sealed type in {@code type}, and returns its name. */
    String addType(Type type) {
        JavaType resolved = TYPES.constructType(type);
        Class<?> rawType = resolved.getRawClass();
        if (resolved.isMapLikeType()) {
            return "Map<" + addType(resolved.getKeyType()) + ", " + addType(resolved.getContentType()) + ">";
        } else if (resolved.isContainerType()) {
            return addType(resolved.getContentType()) + (rawType.isArray() ? "[]" : "...");
        }
        String name = rawType.getName().replaceAll(".*\\.", "").replace('$', '.');
        if ((rawType.isRecord() || rawType.isEnum() || rawType.isSealed())
                && rawType.getName().startsWith("dev.gangway.")
                && declarations.putIfAbsent(rawType, "") == null) {
            declarations.put(rawType, name + listParts(rawType).collect(Collectors.joining(", ", "(", ")")));
        }
        return name;
    }

    List<String> listDeclarations() {
        return declarations.values().stream().sorted().toList();
    }

    /** The methods that Jackson would write as further fields, in an order that differs between processes. */
    List<String> listImplicitFields() {
        return declarations.keySet().stream()
                .filter(Class::isRecord)
                .flatMap(type -> Stream.of(type.getDeclaredMethods())
                        .filter(method -> Modifier.isPublic(method.getModifiers())
                                && !Modifier.isStatic(method.getModifiers())
                                && method.getParameterCount() == 0
                                && method.getName().matches("(get|is)[A-Z].*")
                                && !method.isAnnotationPresent(JsonIgnore.class)
                                && Stream.of(type.getRecordComponents())
                                        .noneMatch(field -> field.getAccessor().equals(method))))
                .map(method -> method.getDeclaringClass().getSimpleName() + "." + method.getName())
                .sorted()
                .toList();
    }

    private Stream<String> listParts(Class<?> type) {
        if (type.isEnum()) {
            return Stream.of(type.getEnumConstants()).map(constant -> ((Enum<?>) constant).name());
        } else if (!type.isRecord()) {
            return Stream.of(type.getPermittedSubclasses())
                    .filter(subtype -> !subtype.isAnnotationPresent(Since.class))
                    .map(this::addType)
                    .sorted();
        }
        RecordComponent[] fields = type.getRecordComponents();
        int fieldCount = fields.length;
        while (fieldCount > 0 && isAdded(fields[fieldCount - 1])) {
            fieldCount--;
        }
        return Stream.of(fields)
                .limit(fieldCount)
                .map(field -> addType(field.getGenericType()) + " " + field.getName());
    }

    private static boolean isAdded(RecordComponent field) {
        return field.getAccessor().isAnnotationPresent(Since.class);
    }

    /** Each number in the result differs from the others, and each collection has one element. A field with {@link Since} is unset. */
    static <T> T createSample(Class<T> type) {
        return type.cast(new SampleFactory().createValue(TYPES.constructType(type)));
    }

    private static final class SampleFactory {
        private final Set<Class<?>> enclosingTypes = new HashSet<>();
        private int valueCount;

        @Nullable
        Object createValue(JavaType type) {
            Class<?> rawType = MethodType.methodType(type.getRawClass()).wrap().returnType();
            int number = ++valueCount;
            if (type.isMapLikeType()) {
                return Map.of(createValue(type.getKeyType()), createValue(type.getContentType()));
            } else if (type.isContainerType()) {
                return createContainer(type);
            } else if (rawType.isRecord()) {
                return createRecord(rawType);
            } else if (rawType.isEnum()) {
                return rawType.getEnumConstants()[number % rawType.getEnumConstants().length];
            }
            return Stream.of(
                            "text" + number,
                            number,
                            (long) number,
                            (short) number,
                            (byte) number,
                            (double) number,
                            (float) number,
                            number % 2 == 0,
                            new UUID(0, number),
                            ByteBuffer.wrap(new byte[] {(byte) number}))
                    .filter(rawType::isInstance)
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("no sample for type=" + type));
        }

        private Object createContainer(JavaType type) {
            Class<?> elementType = type.getContentType().getRawClass();
            if (type.isArrayType()) {
                Object array = Array.newInstance(elementType, 1);
                Array.set(array, 0, createValue(type.getContentType()));
                return array;
            }
            List<Object> elements =
                    enclosingTypes.contains(elementType) ? List.of() : List.of(createValue(type.getContentType()));
            return type.isTypeOrSubTypeOf(Set.class) ? Set.copyOf(elements) : elements;
        }

        private Object createRecord(Class<?> type) {
            enclosingTypes.add(type);
            RecordComponent[] fields = type.getRecordComponents();
            Object[] values = Stream.of(fields)
                    .map(field -> isAdded(field)
                            ? Array.get(Array.newInstance(field.getType(), 1), 0)
                            : createValue(TYPES.constructType(field.getGenericType())))
                    .toArray();
            enclosingTypes.remove(type);
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(
                        Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
                constructor.setAccessible(true);
                return constructor.newInstance(values);
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("no sample for type=" + type, e);
            }
        }
    }
}
