package dev.gangway.protocol.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.wire.Since;

/**
 * The JSON form of administrative requests and status records: snake_case names, unknown fields ignored. It omits the
 * fields of a job's specification with {@link Since}, which only the cluster sets. So a coordinator of the previous release accepts a request, and computes
 * the same digest for its retry.
 */
public final class AdminJson {
    private AdminJson() {}

    public static ObjectMapper createMapper() {
        return new ObjectMapper()
                .setAnnotationIntrospector(new JacksonAnnotationIntrospector() {
                    private static final long serialVersionUID = 1L;

                    @Override
                    public boolean hasIgnoreMarker(AnnotatedMember member) {
                        return (member.hasAnnotation(Since.class)
                                        && member.getDeclaringClass()
                                                .getPackageName()
                                                .equals(JobSpec.class.getPackageName()))
                                || super.hasIgnoreMarker(member);
                    }
                })
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }
}
