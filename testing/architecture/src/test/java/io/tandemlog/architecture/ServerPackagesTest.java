package io.tandemlog.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The allowed dependencies of the server's packages. {@link ArchitectureTest} forbids cycles. */
class ServerPackagesTest {
  private static final String ROOT = "io.tandemlog.server";

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT);

  @ParameterizedTest
  @CsvSource({
    "kernel, kernel",
    "session, session kernel",
    "replication, replication kernel",
    "messages, messages kernel",
    "gateway, gateway messages kernel",
    "partition, partition messages replication kernel",
    "control, control replication session kernel"
  })
  void packageDependsOnlyOnAllowedPackages(String packageName, String allowedNames) {
    noClasses()
        .that(resideInServerPackages(packageName))
        .should()
        .dependOnClassesThat(
            resideInAPackage(ROOT + "..").and(not(resideInServerPackages(allowedNames))))
        .check(CLASSES);
  }

  @Test
  void everyClassIsInAKnownPackage() {
    classes()
        .should()
        .resideInAnyPackage(
            toPatterns("kernel session replication messages gateway partition control node"))
        .check(CLASSES);
  }

  @Test
  void gatewayAndSessionsUseNeitherRaftNorStorage() {
    noClasses()
        .that(resideInServerPackages("gateway session"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.tandemlog.raft..", "io.tandemlog.storage..")
        .check(CLASSES);
  }

  private static DescribedPredicate<JavaClass> resideInServerPackages(String packageNames) {
    return resideInAnyPackage(toPatterns(packageNames));
  }

  private static String[] toPatterns(String packageNames) {
    return Stream.of(packageNames.split(" ", -1))
        .map(name -> ROOT + "." + name + "..")
        .toArray(String[]::new);
  }
}
