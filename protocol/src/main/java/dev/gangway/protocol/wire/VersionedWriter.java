package dev.gangway.protocol.wire;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * Writes a value in the oldest cluster version that can represent it. So a new release needs no switch to talk to an old
 * one: it only must not use what {@link Since} marks before the cluster has that version.
 */
public final class VersionedWriter {
    /** Makes a mapper's serializers follow {@link Since}. */
    public static final SimpleModule MODULE = new SimpleModule().setSerializerModifier(new BeanSerializerModifier() {
        private static final long serialVersionUID = 1L;

        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> properties) {
            Since typeSince = type.getClassAnnotations().get(Since.class);
            properties.replaceAll(property -> {
                Since since = property.getAnnotation(Since.class);
                return since != null
                        ? new AddedProperty(property, since.value(), true)
                        : typeSince != null ? new AddedProperty(property, typeSince.value(), false) : property;
            });
            return properties;
        }
    });

    /** Makes a mapper refuse a record that lacks a field without {@link Since}, since a default in its place would be a wrong state. */
    public static final AnnotationIntrospector REQUIRED_FIELDS = new JacksonAnnotationIntrospector() {
        private static final long serialVersionUID = 1L;

        @Override
        public Boolean hasRequiredMarker(AnnotatedMember member) {
            return !member.hasAnnotation(Since.class);
        }
    };

    /** The state of one encoding. */
    private static final class Versions {
        final int written;
        int required;

        Versions(int written) {
            this.written = written;
            required = written;
        }
    }

    private final ObjectWriter writer;

    /** {@code writer} is of a mapper with {@link #MODULE}. */
    public VersionedWriter(ObjectWriter writer) {
        this.writer = writer;
    }

    /** The encoding of a value, which needs a release that supports {@code version}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Encoding(int version, byte[] bytes) {}

    public Encoding encodeValue(Object value) throws IOException {
        for (int version = VersionRange.FIRST_VERSION; ; ) {
            Versions versions = new Versions(version);
            byte[] bytes = writer.withAttribute(Versions.class, versions).writeValueAsBytes(value);
            if (versions.required == version) {
                return new Encoding(version, bytes);
            }
            version = versions.required;
        }
    }

    /** Returns the version that {@code value} needs. If that exceeds {@code version}, the output lacks a part of it. */
    public int writeValue(Object value, int version, OutputStream output) throws IOException {
        Versions versions = new Versions(version);
        writer.withAttribute(Versions.class, versions).writeValue(output, value);
        return versions.required;
    }

    private static final class AddedProperty extends BeanPropertyWriter {
        private static final long serialVersionUID = 1L;

        private final int version;
        private final boolean isOptional;

        AddedProperty(BeanPropertyWriter property, int version, boolean isOptional) {
            super(property);
            this.version = version;
            this.isOptional = isOptional;
        }

        @Override
        public void serializeAsField(Object bean, JsonGenerator output, SerializerProvider provider) throws Exception {
            if (isWritten(bean, provider)) {
                super.serializeAsField(bean, output, provider);
            }
        }

        @Override
        public void serializeAsElement(Object bean, JsonGenerator output, SerializerProvider provider)
                throws Exception {
            if (isWritten(bean, provider)) {
                super.serializeAsElement(bean, output, provider);
            }
        }

        private boolean isWritten(Object bean, SerializerProvider provider) throws Exception {
            Versions versions = (Versions) provider.getAttribute(Versions.class);
            Object value = get(bean);
            boolean isUnset = value == null
                    || (getType().isPrimitive()
                            && (value.equals(false) || (value instanceof Number number && number.doubleValue() == 0)));
            if (isOptional && isUnset) {
                return version <= versions.written;
            }
            versions.required = Math.max(versions.required, version);
            return true;
        }
    }
}
