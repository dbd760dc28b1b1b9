package dev.gangway.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The simulation's {@code ArchitectureTest} covers the other modules, but does not depend on those of the commands. */
class PackageCyclesTest {
    @Test
    void packagesHaveNoCycles() {
        slices().matching("dev.gangway.(**)")
                .should()
                .beFreeOfCycles()
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages(
                                "dev.gangway.cli",
                                "dev.gangway.bridge",
                                "dev.gangway.commandsupport",
                                "dev.gangway.localrun"));
    }
}
