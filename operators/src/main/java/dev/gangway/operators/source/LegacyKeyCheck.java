package dev.gangway.operators.source;

import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.EventDecoders;
import dev.gangway.operators.format.MalformedDataException;
import dev.gangway.operators.format.RecordCursor;
import dev.gangway.protocol.job.DecodingRules.LegacyStage;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In release 0.2.0 and earlier ones, a record without a window key was malformed. That depends on the job's stages at the
 * time, which a fill or an updated job does not have.
 */
final class LegacyKeyCheck {
    private final List<LegacyStage> stages;
    private final boolean usesAppendTime;
    /** Null if there are no such stages. */
    private final @Nullable EventDecoders decoders;

    LegacyKeyCheck(JobSpec job) {
        stages = job.source().decoding().rules().legacyStages();
        usesAppendTime = job.source().eventTimeField() == null;
        List<JobSpec.Window> windows = stages.stream().map(LegacyStage::window).toList();
        decoders = stages.isEmpty()
                ? null
                : new EventDecoders(job.replaceStages(job.name(), job.deduplicate(), windows), null);
    }

    boolean wasMalformed(RecordCursor record, long watermark, long appendTimeMs) {
        if (decoders == null) {
            return false;
        }
        DecodedEvent event;
        try {
            event = decoders.selectDecoder(watermark, appendTimeMs)
                    .decodeValue(record.getArray(), record.getValueOffset(), record.getValueLength());
        } catch (MalformedDataException e) {
            return true;
        }
        long effectiveTime = Math.max(watermark, usesAppendTime ? appendTimeMs : event.getEventTimeMs());
        for (int index = 0; index < stages.size(); index++) {
            if (effectiveTime >= stages.get(index).startMs()
                    && event.getWindowKey(index).isMissing()) {
                return true;
            }
        }
        return false;
    }
}
