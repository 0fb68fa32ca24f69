package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.ExportRequest;
import io.tandemlog.archive.schema.ObjectKind;
import org.junit.jupiter.api.Test;

/** One slow object must not hold up the other objects of its partition. */
class BackupParallelismTest extends BackupFixture {
  @Test
  void laterObjectsAreExportedBeforeAnEarlierOne() {
    SteppedOperator steps = new SteppedOperator(scenario, true);
    var backup = steps.operator.createBackup();

    steps.runUntil(
        (_, request) -> {
          ExportRequest export = request.getExportObject();
          return export.getKind() == ObjectKind.OBJECT_KIND_RECORDS
              && !export.getIsPlan()
              && export.getStartPosition().isEmpty();
        });

    assertThat(store.listNames())
        .anyMatch(name -> name.endsWith("records-00000002"))
        .noneMatch(name -> name.endsWith("records-00000000"));
    assertRestoresCurrentState(steps.runToEnd(backup));
  }

  @Test
  void onlyObjectsOfOtherStreamsAreImportedBeforeAnEarlierOne() {
    createBackup();
    // The second backup continues every stream, in objects that end between streams.
    for (int index = 0; index < 5; index++) {
      scenario.commit(
          client, appendToAll("y".repeat(RECORD_BYTES - 150), STREAMS.toArray(String[]::new)));
    }
    createBackup();
    Scenario restored = SteppedOperator.startEmptyCluster(scenario);
    SteppedOperator steps = new SteppedOperator(restored, true);
    var restore = steps.operator.restoreBackup(2);

    steps.runUntil((_, request) -> isImportOf(request, 1, 0));
    assertThat(steps.sentRequests)
        .noneMatch(request -> isImportOf(request, 1, 1) || isImportOf(request, 2, 0));
    steps.runUntil((_, request) -> isImportOf(request, 2, 0));
    scenario.runFor(SECOND);
    assertThat(steps.sentRequests).anyMatch(request -> isImportOf(request, 2, 1));

    steps.runToEnd(restore);
    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
  }

  private static boolean isImportOf(BackupRequest request, int backupNumber, int objectIndex) {
    return request
        .getImportObject()
        .getObject()
        .getName()
        .matches(".*/0*%d-.*-records-0*%d".formatted(backupNumber, objectIndex));
  }
}
