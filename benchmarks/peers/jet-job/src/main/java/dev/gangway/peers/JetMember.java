package dev.gangway.peers;

import com.hazelcast.config.Config;
import com.hazelcast.config.SerializerConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.jet.Job;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;

/**
 * Starts a Hazelcast member with the file that the system property hazelcast.config names. With --submit 1, it also
 * submits the job and prints its status. Arguments: --guarantee, [--snapshot-interval-ms], [--submit], and those of
 * {@link JetJob}.
 */
public final class JetMember {
    public static void main(String[] commandLine) throws InterruptedException {
        Arguments arguments = new Arguments(commandLine);
        Config config = Config.load();
        config.getSerializationConfig()
                .addSerializerConfig(new SerializerConfig()
                        .setTypeClass(PartialCount.class).setImplementation(new PartialCount.Serializer()))
                .addSerializerConfig(new SerializerConfig()
                        .setTypeClass(ChunkKey.class).setImplementation(new ChunkKey.Serializer()));
        HazelcastInstance member = Hazelcast.newHazelcastInstance(config);
        System.out.println("STARTED");
        if (arguments.getInt("--submit", 0) == 0) {
            return;
        }
        JobConfig jobConfig = new JobConfig()
                .setMetricsEnabled(false)
                .setProcessingGuarantee(ProcessingGuarantee.valueOf(arguments.getString("--guarantee")))
                .setSnapshotIntervalMillis(arguments.getInt("--snapshot-interval-ms", 10_000));
        Job job = member.getJet().newJob(JetJob.createDag(arguments), jobConfig);
        while (true) {
            System.out.println(job.getStatus());
            Thread.sleep(1000);
        }
    }
}
