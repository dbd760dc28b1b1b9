package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveTest {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^():#\\s]+)[#)]");
    private static final Pattern SECTION_LINK = Pattern.compile("]\\(([^():\\s]*#[^()\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.+)", Pattern.MULTILINE);
    private static final Pattern COPY_INSTRUCTION = Pattern.compile("^COPY (\\S+)", Pattern.MULTILINE);

    @TempDir
    static Path directory;

    @BeforeAll
    static void unpackArchiveOverOtherReleases() throws IOException {
        Files.createDirectories(directory.resolve("lib/0.0.1/lib"));
        Files.createFile(directory.resolve("lib/0.0.1/lib/gangway-log-0.0.1.jar"));
        Files.createSymbolicLink(directory.resolve("lib/current"), Path.of("0.0.1"));
        Files.createFile(directory.resolve("lib/gangway-log-0.6.0.jar"));
        String archive = Command.runProgram("deploy/build-release")
                .requireExitCode(0)
                .stdout()
                .strip();
        Command.runProgram("tar", "-xf", archive, "-C", directory.toString(), "--strip-components=1")
                .requireExitCode(0);
    }

    @Test
    void everyLinkLeadsToAFileAndSectionOfTheArchive() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            List<Path> pages =
                    files.filter(file -> file.toString().endsWith(".md")).toList();
            assertThat(pages).contains(directory.resolve("README.md"));
            for (Path page : pages) {
                assertThat(listMatches(RELATIVE_LINK, page))
                        .allSatisfy(target ->
                                assertThat(page.resolveSibling(target)).exists());
                for (String link : listMatches(SECTION_LINK, page)) {
                    String[] parts = link.split("#", 2);
                    assertThat(listAnchors(parts[0].isEmpty() ? page : page.resolveSibling(parts[0])))
                            .as("%s links to %s", page, link)
                            .contains(parts[1]);
                }
            }
        }
    }

    /** Release 0.6.0 loads every jar of {@code lib}. */
    @Test
    void sharesNoClassPathWithAnotherRelease() throws IOException {
        String settings = Command.runProgram(
                        "env",
                        "GANGWAY_JAVA_OPTIONS=-XshowSettings:properties",
                        directory.resolve("bin/gangway").toString(),
                        "--version")
                .requireExitCode(0)
                .stderr();

        assertThat(settings).contains("gangway-log-").doesNotContain("gangway-log-0.6.0", "gangway-log-0.0.1");
        assertThat(directory.resolve("lib").toFile().list((parent, name) -> name.endsWith(".jar")))
                .containsExactly("gangway-log-0.6.0.jar");
    }

    @Test
    void containsWhatTheContainerfileCopies() throws IOException {
        assertThat(listMatches(COPY_INSTRUCTION, directory.resolve("deploy/Containerfile")))
                .isNotEmpty()
                .allSatisfy(source -> assertThat(directory.resolve(source)).isNotEmptyDirectory());
        assertThat(directory.resolve("bin/gangway")).isExecutable();
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return listMatches(HEADING, page).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static List<String> listMatches(Pattern pattern, Path file) throws IOException {
        return pattern.matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
