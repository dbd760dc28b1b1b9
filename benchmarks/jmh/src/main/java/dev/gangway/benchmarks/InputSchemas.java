package dev.gangway.benchmarks;

import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.WriterSchema;
import java.util.List;
import java.util.Map;

/** The Avro schemas of a workload. */
record InputSchemas(Workload workload) {
    static final int JOB_SCHEMA_ID = 1;
    static final int OTHER_SCHEMA_ID = 2;

    String buildJobSchema() {
        return buildSchema(false);
    }

    SchemaRegistry createRegistry() {
        return new SchemaRegistry(
                "http://localhost",
                List.of(
                        new WriterSchema(JOB_SCHEMA_ID, Long.MIN_VALUE, Long.MIN_VALUE, buildSchema(false)),
                        new WriterSchema(OTHER_SCHEMA_ID, Long.MIN_VALUE, Long.MIN_VALUE, buildSchema(true))),
                Map.of(1, 11, 2, 12));
    }

    /** The other version begins with a string that the job lacks, and has the merchant last, as an int. */
    private String buildSchema(boolean isOtherVersion) {
        String id = formatField(
                "event_id",
                workload.hasOption(Workload.Option.STRING_IDS)
                        ? "'string'"
                        : "{'type': 'fixed', 'name': 'Id', 'size': 16}");
        String card = formatField("card_id", workload.hasOption(Workload.Option.STRING_CARDS) ? "'string'" : "'long'");
        String amountAndTime = formatField(
                        "amount_cents",
                        workload.hasOption(Workload.Option.DECIMAL)
                                ? "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 12, 'scale': 2}"
                                : "'long'")
                + ", " + formatField("event_time", "'long'");
        String payment = isOtherVersion
                ? amountAndTime + ", " + formatField("merchant_id", "'int'")
                : formatField("merchant_id", "'long'") + ", " + amountAndTime;
        if (workload.hasOption(Workload.Option.NESTED)) {
            card = formatField("card", formatRecord("Card", card));
            payment = formatField("payment", formatRecord("Payment", payment));
        }
        String channel = isOtherVersion ? formatField("channel", "'string'") + ", " : "";
        return formatRecord("Authorization", channel + id + ", " + card + ", " + payment)
                .replace('\'', '"');
    }

    private static String formatField(String name, String type) {
        return "{'name': '" + name + "', 'type': " + type + "}";
    }

    private static String formatRecord(String name, String fields) {
        return "{'type': 'record', 'name': '" + name + "', 'fields': [" + fields + "]}";
    }
}
