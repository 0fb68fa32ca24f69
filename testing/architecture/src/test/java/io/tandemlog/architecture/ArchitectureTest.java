package io.tandemlog.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dependencies point one way, and state machines get everything nondeterministic from outside. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.tandemlog");

  private static final DescribedPredicate<JavaClass> SERVER_STATE_MACHINES =
      resideInAnyPackage("io.tandemlog.raft..", "io.tandemlog.server..")
          .and(not(resideInAnyPackage("..server.node.runtime..")));

  /**
   * Excludes the classes that create the default threads, block an application's thread, or read
   * its clock to parse a relative time.
   */
  private static final DescribedPredicate<JavaClass> CLIENT_CORE =
      resideInAPackage("io.tandemlog.client..")
          .and(
              not(hasName("ClientBuilder|DefaultClient|IteratorFollow|HandlerThreads|TimeSyntax")));

  /** The rest of the client's core also hands work to and from an application's threads. */
  private static final DescribedPredicate<JavaClass> CLIENT_STATE_MACHINES =
      CLIENT_CORE.and(
          hasName(
              "CommitPipeline|SenderChain|SequenceTable|RetryScheduler|FollowTable|RequestTable"
                  + "|GatewayConnection|GatewayAddresses"));

  private static final DescribedPredicate<JavaAccess<?>> NONDETERMINISTIC_ACCESS =
      matchesTarget(
          "I/O, threads, clocks or global randomness",
          "java\\.(net|nio\\.channels|nio\\.file)\\..*",
          "java\\.io\\.(File|RandomAccessFile).*",
          "io\\.netty\\.(channel|bootstrap)\\..*",
          "org\\.rocksdb\\..*",
          "io\\.tandemlog\\.archive\\.store\\.(S3Store|DirectoryStore|HttpUrlClient).*",
          "io\\.tandemlog\\.(protocol\\.transport\\.netty|storage\\.disk)\\..*",
          "java\\.lang\\.(Thread|ProcessBuilder)\\..*",
          "java\\.util\\.Timer\\..*",
          "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadPoolExecutor)\\..*",
          "java\\.util\\.concurrent\\.CompletableFuture\\.(.*Async|.*Timeout)\\(.*",
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv|in|out|err).*",
          "java\\.time\\.(Clock\\..*|.*\\.now\\(.*)",
          "java\\.util\\.concurrent\\.ThreadLocalRandom\\..*",
          "java\\.security\\.SecureRandom\\..*",
          "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
          "java\\.lang\\.Math\\.random\\(\\)",
          "java\\.util\\.UUID\\.randomUUID\\(\\)",
          "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)");

  private static final DescribedPredicate<JavaAccess<?>> BLOCKING_ACCESS =
      matchesTarget(
          "locks or blocking calls",
          "java\\.util\\.concurrent\\.locks\\..*",
          "java\\.util\\.concurrent\\.(\\w*Blocking\\w+|Semaphore|CountDownLatch|Phaser)\\..*",
          "java\\.util\\.concurrent\\.(Completable)?Future\\.(get|join)\\(.*");

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "client, client protocol",
    "raft, raft",
    "storage, storage",
    "archive, archive protocol",
    "server, server archive protocol raft storage",
    "json, json client protocol",
    "http, http json client server protocol raft storage",
    "checker, checker",
    "localcluster, localcluster client protocol",
    "backup, backup archive client protocol",
    "cli, cli backup archive localcluster http json client server protocol raft storage",
    "testkit, testkit client server protocol",
    "bench, bench cli localcluster client protocol storage checker examples"
  })
  void moduleDependsOnlyOnLowerModules(String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of(allowedModules.split(" ", -1))
            .map(name -> "io.tandemlog." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("io.tandemlog." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.tandemlog..").and(not(resideInAnyPackage(allowedPackages))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"api", "clients", "server", "tools"})
  void productDoesNotDependOnTestOrBenchmarkArtifacts(String directory) throws Exception {
    List<String> productArtifacts =
        MavenModule.readModules("api", "clients", "server", "tools").stream()
            .map(MavenModule::artifactId)
            .toList();
    assertThat(MavenModule.readModules(directory))
        .isNotEmpty()
        .allSatisfy(module -> assertThat(module.mainDependencies()).isSubsetOf(productArtifacts));
  }

  @Test
  void dependenciesOnTestArtifactsAreDetected() throws Exception {
    assertThat(MavenModule.readModules("testing"))
        .flatMap(MavenModule::mainDependencies)
        .contains("tandem-checker", "tandem-storage:test-jar");
  }

  @Test
  void storageFaultInjectionIsNotInTheProduct() {
    assertThat(CLASSES.that(resideInAPackage("io.tandemlog.storage.memory.."))).isEmpty();
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.tandemlog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void stateMachinesAreDeterministic() {
    forbidAccess(SERVER_STATE_MACHINES.or(CLIENT_CORE), NONDETERMINISTIC_ACCESS).check(CLASSES);
  }

  @Test
  void stateMachinesNeverBlock() {
    DescribedPredicate<JavaClass> stateMachines = SERVER_STATE_MACHINES.or(CLIENT_STATE_MACHINES);
    forbidAccess(stateMachines, BLOCKING_ACCESS).check(CLASSES);
    assertThat(CLASSES.that(stateMachines).stream().filter(ArchitectureTest::usesMonitor))
        .map(JavaClass::getName)
        .isEmpty();
  }

  @Test
  void rulesDetectViolations() {
    JavaClasses violator = new ClassFileImporter().importClasses(Violator.class);
    assertThatThrownBy(() -> forbidAccess(hasName(".*"), NONDETERMINISTIC_ACCESS).check(violator))
        .hasMessageContainingAll("nanoTime", "Math.random", "Thread.onSpinWait", "Path.of");
    assertThatThrownBy(() -> forbidAccess(hasName(".*"), BLOCKING_ACCESS).check(violator))
        .hasMessageContaining("join");
    assertThat(usesMonitor(violator.get(Violator.class))).isTrue();
  }

  private static ArchRule forbidAccess(
      DescribedPredicate<JavaClass> origins, DescribedPredicate<JavaAccess<?>> access) {
    return noClasses().that(origins).should().accessTargetWhere(access);
  }

  private static DescribedPredicate<JavaClass> hasName(String pattern) {
    return describe(
        "are named " + pattern, type -> type.getName().matches(".*\\.(" + pattern + ")(\\$.*)?"));
  }

  private static DescribedPredicate<JavaAccess<?>> matchesTarget(String what, String... patterns) {
    Pattern pattern = Pattern.compile(String.join("|", patterns));
    return describe(what, access -> pattern.matcher(access.getTarget().getFullName()).matches());
  }

  /** ArchUnit does not model synchronized blocks, so this reads the bytecode. */
  private static boolean usesMonitor(JavaClass type) {
    try (InputStream input = type.getSource().orElseThrow().getUri().toURL().openStream()) {
      return ClassFile.of().parse(input.readAllBytes()).methods().stream()
          .anyMatch(ArchitectureTest::entersMonitor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean entersMonitor(MethodModel method) {
    return method.flags().has(AccessFlag.SYNCHRONIZED)
        || method.code().stream()
            .flatMap(code -> code.elementStream())
            .anyMatch(MonitorInstruction.class::isInstance);
  }

  static final class Violator {
    String breakEveryRule(CompletableFuture<String> future) {
      synchronized (this) {
        Thread.onSpinWait();
        return future.join() + System.nanoTime() + Math.random() + Path.of("file");
      }
    }
  }
}
