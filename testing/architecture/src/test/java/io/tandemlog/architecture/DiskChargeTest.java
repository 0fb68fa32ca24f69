package io.tandemlog.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceCharge;
import io.tandemlog.storage.SpaceLedger;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Every write to a node's disk is charged to its {@link SpaceLedger}, or comes from a class that is
 * listed here. A new job must wait or cancel if the disk lacks space; see {@code
 * docs/internals/cleaner.md}.
 */
class DiskChargeTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.tandemlog.server", "io.tandemlog.storage", "io.tandemlog.cli");

  @Test
  void onlyStoresWriteWithoutACharge() {
    assertThat(listOrigins(CLASSES, DiskChargeTest::isUnchargedWrite))
        .containsExactly(
            "CountingStore", "KeyValueStore", "MirroringStore", "MonitoredStore", "StoreRepair");
  }

  @Test
  void onlyListedClassesAreExemptFromTheLedger() {
    assertThat(listOrigins(CLASSES, access -> isExemption(access, "FIXED_SIZE")))
        .containsExactly(
            "CheckpointRounds",
            "CopyEndPosition",
            "CountingStore",
            "LostReplicas",
            "RestoreMark",
            "SegmentCensus",
            "StoredIncarnation",
            "StoredMetadata");
    assertThat(listOrigins(CLASSES, access -> isExemption(access, "REPLACEMENT")))
        .containsExactly(
            "ExtentWriter",
            "IndexPruner",
            "RecordMover",
            "SegmentCensus",
            "StagedTables",
            "StoreKeys");
    assertThat(listOrigins(CLASSES, access -> isExemption(access, "RECOVERY")))
        .containsExactly("KeyTable", "LostReplicas", "StoreSalvage");
  }

  @Test
  void onlyCheckpointsAndTheCleanerAreNeverRefused() {
    assertThat(
            listOrigins(
                CLASSES,
                access ->
                    isAccessTo(access, SpaceLedger.Job.class, "LOG_RELEASE")
                        || isAccessTo(access, SpaceLedger.class, "reserveForLogRelease")))
        .containsExactly("Checkpointer", "CleanerRun", "IndexRecount", "SpaceLedger");
  }

  @Test
  void onlyTheCompactorStartsACompaction() {
    assertThat(
            listOrigins(
                CLASSES, access -> isAccessTo(access, KeyValueStore.class, "startCompaction")))
        .containsExactly("ForwardingStore", "MonitoredStore", "StoreCompactor");
  }

  @Test
  void onlyListedClassesAppendToTheLog() {
    assertThat(listOrigins(CLASSES, access -> isAccessTo(access, SharedLog.class, "append")))
        .containsExactly("Eraser", "GroupWriter", "LogRepair", "RecordMover", "ReplicationHost");
  }

  @Test
  void writeWithoutAChargeIsDetected() {
    JavaClasses violator =
        new ClassFileImporter().importClasses(Violator.class, KeyValueStore.class);
    assertThat(listOrigins(violator, DiskChargeTest::isUnchargedWrite)).contains("DiskChargeTest");
  }

  private static boolean isUnchargedWrite(JavaAccess<?> access) {
    return isAccessTo(access, KeyValueStore.class, "write")
        && !access.getTarget().getFullName().contains("SpaceCharge");
  }

  private static boolean isExemption(JavaAccess<?> access, String name) {
    return isAccessTo(access, SpaceCharge.Exemption.class, name)
        && !access.getOriginOwner().isEquivalentTo(SpaceCharge.Exemption.class);
  }

  private static boolean isAccessTo(JavaAccess<?> access, Class<?> owner, String name) {
    return access.getName().equals(name) && access.getTargetOwner().isAssignableTo(owner);
  }

  /** Returns the sorted names of the top-level classes that have a matching access. */
  private static List<String> listOrigins(JavaClasses classes, Predicate<JavaAccess<?>> filter) {
    return classes.stream()
        .filter(type -> type.getAccessesFromSelf().stream().anyMatch(filter))
        .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""))
        .distinct()
        .sorted()
        .toList();
  }

  static final class Violator {
    void fillDisk(KeyValueStore store) {
      store.write(batch -> batch.put(new byte[1], new byte[1]));
    }
  }
}
