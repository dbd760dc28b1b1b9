package dev.gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.testsupport.TestPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the page in headless Chromium. Skipped if {@code chromium} is not on the PATH. */
class DashboardBrowserTest {
    private static final String TEXT = "document.body.innerText";
    private static final String VERDICT = "document.getElementById('verdict').innerText";

    private static Browser browser;

    @BeforeAll
    static void startBrowser(@TempDir Path profileDirectory) throws Exception {
        browser = new Browser(profileDirectory);
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.close();
        }
    }

    private static void openPage(FakeCoordinator coordinator, String query) throws Exception {
        browser.openPage("http://" + coordinator.address + "/" + query);
    }

    @Test
    void showsEveryWorkerAndKeepsNamesAsText() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            openPage(coordinator, "");

            String page = browser.waitForValue("document.documentElement.outerHTML", "1.98M/s");

            assertThat(page.split("class=\"worker[ \"]", -1)).hasSize(150 + 1);
            assertThat(page)
                    .contains(
                            "148 of 150 up",
                            "16 of 592 slots free",
                            "merchant-counts",
                            "2M/s",
                            "wait 14%",
                            "partition 7",
                            "key group 31",
                            "<span class=\"bad\">1.25 of 8, thread 97%</span>",
                            "60 GiB of 100 GiB",
                            "connection closed");
            assertThat(page).contains("class=\"restart\"");
            assertThat(page)
                    .contains(
                            "&lt;img src=x",
                            "<title>card-velocity: Results are on time, with 1 warning · Gangway</title>")
                    .doesNotContain("<img", "slowest");
        }
    }

    @Test
    void underReplicatedShardMakesTheVerdictAWarningThatNamesTheNode() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            openPage(coordinator, "");

            assertThat(browser.waitForValue(VERDICT, "card-velocity: Results are on time"))
                    .contains("Warning: log-1 is catching up");
            assertThat(browser.evaluateScript(TEXT)).contains("1 under-replicated");
            assertThat(browser.evaluateScript("document.getElementById('verdict').className"))
                    .isEqualTo("panel warning");
        }
    }

    @Test
    void outageReplacesTheVerdictAndTheMeasurements() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            openPage(coordinator, "");
            browser.waitForValue(VERDICT, "Results are on time");

            coordinator.outage = true;

            assertThat(browser.waitForValue(VERDICT, "delayed for 45 s"))
                    .contains(StatusFixtures.OUTAGE, "held by partition 17, producer 4 (backlog)");
            assertThat(browser.evaluateScript(TEXT))
                    .contains("Output latency, P99\nunknown", "unread: unknown", "12 late", "log outage\tongoing")
                    .doesNotContain("wait 0%", "NaN");
            assertThat(browser.evaluateScript("document.querySelectorAll('#verdict.good, #job .good').length"))
                    .isEqualTo("0");
        }
    }

    @Test
    void refreshKeepsFocusSelectionAndAClickInProgress() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            openPage(coordinator, "");
            browser.waitForValue(TEXT, "connection closed");
            sendMouseEvent("mousePressed");
            browser.evaluateScript(
                    "document.querySelector('nav a').focus();"
                            + "getSelection().selectAllChildren(document.querySelector('#history tr:last-child td:last-child'))");

            // The outage also inserts a row above the selected one.
            coordinator.outage = true;
            browser.waitForValue(TEXT, "log outage");

            assertThat(browser.evaluateScript("document.activeElement.textContent"))
                    .endsWith("card-velocity");
            assertThat(browser.evaluateScript("getSelection().toString()")).isEqualTo("connection closed");
            sendMouseEvent("mouseReleased");
            browser.waitForValue("location.search", "?job=card-velocity");
        }
    }

    /** At the center of the first job's link. */
    private static void sendMouseEvent(String type) throws Exception {
        String bounds = "document.querySelector('nav a').getBoundingClientRect()";
        double x = Double.parseDouble(browser.evaluateScript(bounds + ".x + " + bounds + ".width / 2"));
        double y = Double.parseDouble(browser.evaluateScript(bounds + ".y + " + bounds + ".height / 2"));
        browser.callMethod(
                "Input.dispatchMouseEvent", Map.of("type", type, "x", x, "y", y, "button", "left", "clickCount", 1));
    }

    @Test
    void unknownJobNameShowsNoOtherJob() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            openPage(coordinator, "?job=missing");

            assertThat(browser.waitForValue(TEXT, "no job named missing"))
                    .contains("148 of 150 up")
                    .doesNotContain("RUNNING", "on time");
        }
    }

    @Test
    void longNamesStayCompleteAndInsideTheLayout() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            String name = "W".repeat(230) + "-1";
            coordinator.jobName = name;
            openPage(coordinator, "");
            browser.waitForValue(TEXT, name);

            assertThat(browser.evaluateScript("document.querySelector('#stages .topic + .box-title').textContent"))
                    .isEqualTo(name + "-input");
            assertThat(browser.evaluateScript("document.documentElement.scrollWidth <= innerWidth"))
                    .isEqualTo("true");
            assertThat(browser.evaluateScript("[...document.querySelectorAll('#stages g')].every(box =>"
                            + " box.getBBox().width === box.firstChild.getBBox().width"
                            + " && box.getBBox().height === box.firstChild.getBBox().height)"))
                    .isEqualTo("true");
        }
    }

    @Test
    void explainsWhyThereIsNoLeader() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", false, null)) {
            coordinator.recoveryStatus = "waiting for coordinator-2";
            openPage(coordinator, "");

            browser.waitForValue(VERDICT, "There is no active coordinator. coordinator-0: waiting for coordinator-2");
            browser.waitForValue("/no status for [\\d.]+ s/.test(" + VERDICT + ")", "true");
        }
    }

    @Test
    void warningOfTheJobReplacesTheGreenVerdict() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            coordinator.clusterEditor = cluster -> cluster.putArray("degradations");
            openPage(coordinator, "");
            browser.waitForValue("document.getElementById('verdict').className", "good");

            coordinator.jobEditor = job -> {
                job.putArray("warnings").add("3,391 late of 3,500 records in the last minute; rows can lack them");
                job.put("correction_count", 14_812).putObject("corrections").put("output_topic", "card-corrections");
                job.withObjectProperty("totals").put("valid", 1_234_564);
            };

            assertThat(browser.waitForValue("document.title", "3,391 late of 3,500 records"))
                    .doesNotContain("on time");
            assertThat(browser.evaluateScript(
                            "document.querySelectorAll('#verdict.good, nav [aria-current] .good').length"))
                    .isEqualTo("0");
            assertThat(browser.evaluateScript(TEXT)).contains("Corrections\n14,812", "card-corrections", "1,234,567");
            assertThat(browser.evaluateScript("document.getElementById('verdict').ariaLive"))
                    .isEqualTo("polite");
        }
    }

    @Test
    void failedBackfillIsRedAndKeepsItsPercentage() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            coordinator.jobEditor = job ->
                    job.put("state", "FAILED").put("backfill_ratio", 0.43).putNull("metrics");
            openPage(coordinator, "");

            assertThat(browser.waitForValue(TEXT, "The job has failed")).contains("Backfill\n43%");
            assertThat(browser.evaluateScript("document.getElementById('verdict').className"))
                    .isEqualTo("panel bad");
        }
    }

    @Test
    void diskThatRefusesProducersIsRedAtAnyUse() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            coordinator.clusterEditor =
                    cluster -> cluster.withObject("/nodes/3").put("disk_remaining_ms", 0);
            openPage(coordinator, "");

            assertThat(browser.waitForValue("document.getElementById('servers').innerHTML", "refuses producers"))
                    .containsOnlyOnce("<span class=\"bad\">60 GiB of 100 GiB</span>");
        }
    }

    @Test
    void tablesFitAPhone() throws Exception {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            browser.callMethod(
                    "Emulation.setDeviceMetricsOverride",
                    Map.of("width", 360, "height", 800, "deviceScaleFactor", 1, "mobile", true));
            openPage(coordinator, "");
            browser.waitForValue(TEXT, "connection closed");

            assertThat(browser.evaluateScript("Math.max(...[...document.querySelectorAll('td')]"
                            + ".map(cell => cell.getBoundingClientRect().left + cell.scrollWidth)) <= 360"))
                    .isEqualTo("true");
        } finally {
            browser.callMethod("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void followsAFailoverAndNeverOpensTheDeadCoordinator() throws Exception {
        List<Address> addresses = List.of(
                new Address("127.0.0.1", TestPorts.allocatePort()), new Address("127.0.0.1", TestPorts.allocatePort()));
        Map<String, Address> addressesById =
                Map.of("coordinator-0", addresses.get(0), "coordinator-1", addresses.get(1));
        try (FakeCoordinator standby = new FakeCoordinator("coordinator-1", addressesById, false, null)) {
            standby.leaderId = "coordinator-0";
            try (FakeCoordinator leader = new FakeCoordinator("coordinator-0", addressesById, true, null)) {
                openPage(standby, "?job=card-velocity");
                browser.waitForValue(VERDICT, "Results are on time");
                assertThat(browser.evaluateScript("location.host")).isEqualTo(leader.address.toString());
            }

            assertThat(browser.waitForValue(VERDICT, "coordinator-0 (unreachable)"))
                    .contains("unknown whether");
            assertThat(browser.evaluateScript("document.links.length")).isEqualTo("0");
            standby.leading = true;

            browser.waitForValue(VERDICT, "Results are on time");
            assertThat(browser.evaluateScript("location.href"))
                    .isEqualTo("http://" + standby.address + "/?job=card-velocity");
        }
    }
}
