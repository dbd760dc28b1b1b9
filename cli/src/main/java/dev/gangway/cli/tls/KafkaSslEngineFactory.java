package dev.gangway.cli.tls;

import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Makes a Kafka client of this process use a given {@link SSLContext}, since Kafka's own trust store ignores CRLs. */
public final class KafkaSslEngineFactory extends DefaultSslEngineFactory {
    private static final String CONTEXT_CONFIG = "gangway.ssl.context";

    private @Nullable SSLContext context;

    static Map<String, Object> createProperties(SSLContext context) {
        return Map.of(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG, KafkaSslEngineFactory.class, CONTEXT_CONFIG, context);
    }

    @Override
    public void configure(Map<String, ?> configs) {
        super.configure(configs);
        context = (SSLContext) configs.get(CONTEXT_CONFIG);
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
        SSLEngine engine = Objects.requireNonNull(context, CONTEXT_CONFIG).createSSLEngine(host, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(endpointIdentification);
        engine.setSSLParameters(parameters);
        return engine;
    }
}
