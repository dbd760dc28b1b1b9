package dev.gangway.simulation;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the protocol logic runnable in the simulation, the verifier independent of what it verifies, and the packages acyclic. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.gangway");

    /** The engine, without its adapters to Ratis, HTTP, Redis and job files. */
    private static final DescribedPredicate<JavaClass> PROTOCOL_LOGIC = resideInAnyPackage(
                    "dev.gangway.protocol..",
                    "dev.gangway.log..",
                    "dev.gangway.coordinator..",
                    "dev.gangway.shuffle..",
                    "dev.gangway.operators..",
                    "dev.gangway.worker..")
            .and(DescribedPredicate.not(resideInAnyPackage(
                    "dev.gangway.coordinator.consensus",
                    "dev.gangway.coordinator.http",
                    "dev.gangway.worker.lookup.server")))
            .and(
                    DescribedPredicate.not(
                            matchName(
                                    "dev\\.gangway\\.protocol\\.(admin\\.(AdminClient|AdminTransport|LeaderLocator)|registry\\.SchemaRegistryClient|job\\.JobFile\\w+)(\\$.*)?")));

    @Test
    void protocolLogicReadsNoSystemClock() {
        forbidAccess(
                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)|java\\.time\\.(\\w+\\.now|Clock\\.\\w+)|java\\.util\\.Date\\.<init>");
    }

    @Test
    void protocolLogicUsesNoUnseededRandomSource() {
        forbidAccess(
                "java\\.lang\\.(Math\\.random|System\\.identityHashCode)|java\\.util\\.UUID\\.randomUUID|java\\.[\\w.]+\\.\\w*Random\\.current|java\\.security\\.SecureRandom\\.\\w+");
        noClasses()
                .that(PROTOCOL_LOGIC)
                .should()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .callConstructor(SecureRandom.class)
                .check(CLASSES);
    }

    @Test
    void protocolLogicUsesNoThreads() {
        forbidDependency(
                "java\\.lang\\.Thread|java\\.util\\.Timer|java\\.util\\.concurrent\\.(\\w*Executor\\w*|ForkJoin\\w+|\\w*BlockingQueue|locks\\..*)");
        forbidAccess("java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async|.*\\.(parallel|parallelStream)");
    }

    @Test
    void protocolLogicUsesNoSockets() {
        forbidDependency(
                "java\\.net\\..*|java\\.nio\\.channels\\.\\w*(Socket|Selector|Datagram).*|io\\.netty\\.(channel|bootstrap)\\..*|dev\\.gangway\\.runtime\\.netty\\..*");
    }

    @Test
    void protocolLogicUsesNoFiles() {
        forbidDependency(
                "java\\.io\\.(File|File(Input|Output)Stream|File(Reader|Writer)|RandomAccessFile)|java\\.nio\\.file\\.(Files|Path|Paths)|java\\.nio\\.channels\\.\\w*File.*|dev\\.gangway\\.runtime\\.file\\..*");
    }

    @Test
    void verifierDependsOnNoEngineModule() {
        DescribedPredicate<JavaClass> verifier = resideInAPackage("dev.gangway.verifier..");
        noClasses()
                .that(verifier)
                .should()
                .dependOnClassesThat(resideInAPackage("dev.gangway..").and(DescribedPredicate.not(verifier)))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("dev.gangway.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    /** Reads the sources, because the class path lacks the modules of the commands. */
    @Test
    void everyProductionPackageHasAPackageInfo() throws IOException {
        List<Path> sourceRoots;
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            sourceRoots = modules.map(module -> module.resolve("src/main/java"))
                    .filter(Files::isDirectory)
                    .toList();
        }
        assertThat(sourceRoots).isNotEmpty();
        for (Path sourceRoot : sourceRoots) {
            try (Stream<Path> files = Files.walk(sourceRoot)) {
                assertThat(files.filter(file -> file.toString().endsWith(".java"))
                                .map(file -> file.resolveSibling("package-info.java"))
                                .distinct())
                        .allSatisfy(file -> assertThat(file).content().startsWith("/**"));
            }
        }
    }

    private static void forbidDependency(String classPattern) {
        noClasses()
                .that(PROTOCOL_LOGIC)
                .should()
                .dependOnClassesThat(matchName(classPattern))
                .check(CLASSES);
    }

    /** {@code memberPattern} matches the class name, a dot and the member name. */
    private static void forbidAccess(String memberPattern) {
        noClasses()
                .that(PROTOCOL_LOGIC)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the target matches " + memberPattern,
                        access -> (access.getTargetOwner().getName() + "." + access.getName()).matches(memberPattern)))
                .check(CLASSES);
    }

    private static DescribedPredicate<JavaClass> matchName(String pattern) {
        return HasName.Predicates.nameMatching(pattern).forSubtype();
    }
}
