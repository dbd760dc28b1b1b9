package dev.gangway.operators.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.log.Fault;
import dev.gangway.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** Expected failures for the kinds of late record that journal/decisions/late-record-classes.md lists as remaining. */
class KnownLateRecordsTest extends PartitionDriver {
    private void expectLateRecord(String issueId) throws Exception {
        KnownIssue.expectFailure(
                issueId,
                "lateCount",
                () -> assertThat(lateCount).as("lateCount").isZero());
    }

    @Test
    void recordThatTheNetworkDelaysIsOnTime() throws Exception {
        flags = 0;
        produceFreshEvents(5000, 1000);
        long eventTimeMs = nowMs + 1000;
        advanceTime(6000);
        appendEvents(eventTimeMs);
        expectLateRecord("K11");
    }

    /** Until it arrives, the log is the same as without the record, in which case its rows are due. */
    @Test
    void recordOfAClientThatFirstUsesASilentHostAfterTheHoldIsReportedAsLate() throws Exception {
        flags = 0;
        reportOngoingFaults(Fault.SILENT_NODE);
        advanceTime(120_000);
        long eventTimeMs = nowMs;
        advanceTime(10_000);
        appendEvents(eventTimeMs);
        assertThat(lateCount).isOne();
        expectLateRecord("K5");
    }

    @Test
    void firstRecordOfAProducerThatStartsDuringAFaultBesideSteadyOnesIsOnTime() throws Exception {
        produceFreshEvents(2000, 10);
        reportOngoingFaults(Fault.SILENT_NODE);
        long eventTimeMs = nowMs + 1000;
        produceFreshEvents(5000, 10);
        producerId++;
        baseSequence = 0;
        appendEvents(eventTimeMs);
        expectLateRecord("short-lived-producers");
    }

    @Test
    void backlogBehindAMajorityOfCurrentEventTimesIsOnTime() throws Exception {
        produceFreshEvents(2000, 10);
        long pauseStartMs = nowMs;
        advanceTime(1000);
        appendEvents(nowMs, nowMs, pauseStartMs + 10, nowMs, nowMs, nowMs, nowMs);
        advanceTime(10);
        appendEvents(pauseStartMs + 20);
        expectLateRecord("K10");
    }

    @Test
    void backlogThatFollowsAGapBeyondProducerTimeoutIsOnTime() throws Exception {
        produceFreshEvents(2000, 10);
        advanceTime(2500);
        for (int index = 0; index < 10; index++) {
            // The first 2 batches may be behind the watermark that the gap has released.
            lateCount = index <= 2 ? 0 : lateCount;
            advanceTime(380);
            appendEvents(nowMs - 500);
        }
        expectLateRecord("starved-producer");
    }
}
