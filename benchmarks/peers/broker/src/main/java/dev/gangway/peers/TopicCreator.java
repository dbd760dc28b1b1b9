package dev.gangway.peers;

import java.util.Arrays;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Creates topics with the broker's default replica count. Arguments: --bootstrap, --topics A,B, [--partitions]. */
public final class TopicCreator {
    public static void main(String[] commandLine) throws Exception {
        Arguments arguments = new Arguments(commandLine);
        int partitionCount = arguments.getInt("--partitions", 1);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments.getString("--bootstrap")))) {
            admin.createTopics(Arrays.stream(arguments.getString("--topics").split(","))
                    .map(name -> new NewTopic(name, partitionCount, (short) -1))
                    .toList()).all().get();
        }
    }
}
