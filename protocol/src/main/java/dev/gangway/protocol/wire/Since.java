package dev.gangway.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The cluster version that has added a record, or a component at the end of one. A value in which all such components are
 * null, zero or false is encoded as before, and earlier releases read it. See {@link VersionedWriter}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD, ElementType.FIELD, ElementType.PARAMETER})
public @interface Since {
    int value();
}
