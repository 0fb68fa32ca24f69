package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParityFileTest {
  private static final String WRITE_EVENT = "jdk.FileWrite";
  private static final String SYNC_EVENT = "jdk.FileForce";

  /** A sync opens its file by name, so one under the temporary name precedes the rename. */
  @Test
  void contentIsSyncedAfterItsLastWriteAndBeforeTheRename(@TempDir Path directory)
      throws IOException {
    Path dataPath = Files.write(directory.resolve("table"), new byte[100_000]);
    ParityFile parity = new ParityFile(dataPath, directory.resolve("table.parity"));
    Path recordingPath = directory.resolve("events.jfr");

    try (Recording recording = new Recording()) {
      recording.enable(WRITE_EVENT).withoutThreshold().with("throttle", "off");
      recording.enable(SYNC_EVENT).withoutThreshold();
      recording.start();
      parity.writeParity(() -> false);
      recording.stop();
      recording.dump(recordingPath);
    }

    List<String> eventNames =
        RecordingFile.readAllEvents(recordingPath).stream()
            .filter(event -> (parity.path() + ".new").equals(event.getString("path")))
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> event.getEventType().getName())
            .toList();
    assertThat(eventNames).startsWith(WRITE_EVENT).endsWith(SYNC_EVENT);
    assertThat(parity.isIntact()).isTrue();
  }
}
