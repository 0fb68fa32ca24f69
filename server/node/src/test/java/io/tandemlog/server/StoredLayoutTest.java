package io.tandemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.server.control.disk.DiskIdentity;
import io.tandemlog.server.control.disk.DiskStamp;
import io.tandemlog.server.control.disk.StoredIncarnation;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.retention.RetentionLayoutSamples;
import io.tandemlog.server.partition.state.PartitionLayoutSamples;
import io.tandemlog.server.replication.state.ReplicationLayoutSamples;
import io.tandemlog.storage.DataFormat;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.log.SegmentedLog;
import io.tandemlog.storage.memory.MemoryDirectory;
import io.tandemlog.storage.memory.MemoryStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Pins the stored layouts to {@link DataFormat#VERSION}. With the property {@code
 * tandem.golden.update} it writes the file of a new version. It never changes an existing file.
 */
class StoredLayoutTest {
  private static final Path GOLDEN_FILE =
      Path.of("src/test/resources/layouts/format-" + DataFormat.VERSION + ".tsv");

  private final LayoutSamples samples = new LayoutSamples();

  @Test
  void layoutsAreThoseOfTheFormatVersion() throws IOException {
    addSchemas(Path.of("src/main/protobuf/stored"));
    addSchemas(Path.of("../archive/src/main/protobuf/stored"));
    addLogFiles();
    addNodeValues();
    ReplicationLayoutSamples.addSamples(samples);
    new PartitionLayoutSamples(samples).addSamples();
    RetentionLayoutSamples.addSamples(samples);
    if (Boolean.getBoolean("tandem.golden.update") && Files.notExists(GOLDEN_FILE)) {
      Files.createDirectories(GOLDEN_FILE.getParent());
      Files.write(GOLDEN_FILE, samples.getLines());
    }

    assertThat(samples.getLines())
        .as("a changed layout needs a new DataFormat.VERSION; see docs/internals/formats.md")
        .containsExactlyElementsOf(Files.readAllLines(GOLDEN_FILE));
  }

  /** Omits the comments and the names of fields, which are not stored. */
  private void addSchemas(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        String schema =
            Files.readString(file)
                .replaceAll("//.*|\\b[a-z0-9_]+ =", "")
                .replaceAll("\\s+", " ")
                .strip();
        assertThat(schema).as("a map field has no deterministic encoding").doesNotContain("map<");
        samples.addText("schema " + file.getFileName(), schema);
      }
    }
  }

  private void addLogFiles() {
    StorageSettings settings = StorageSettings.forSimulation().withSizes(16 << 10, 16 << 10);
    MemoryDirectory directory = new MemoryDirectory();
    SegmentedLog.create(directory, settings, 0x5EED);
    SegmentedLog log =
        new SegmentedLog(
            directory, settings, directory.allocateBuffer(settings.ringBytes()), () -> {});
    log.recover(0, 0, (_, _) -> {});
    long position = log.append(Unpooled.wrappedBuffer(new byte[] {1, 2, 3}));
    log.writeBatch();
    log.syncBatches();
    addBlock(directory, "manifest", 0);
    addBlock(directory, "0000000000000000.segment", position);
  }

  private void addBlock(MemoryDirectory directory, String fileName, long offset) {
    ByteBuffer block = directory.allocateBuffer(directory.getBlockBytes());
    try (BlockFile file = directory.openFile(fileName)) {
      file.read(offset - offset % block.capacity(), block);
    }
    samples.addEncoding("log " + fileName, output -> output.writeBytes(block.clear()));
  }

  private void addNodeValues() {
    MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
    new DiskIdentity(
            1,
            2,
            new DiskStamp(3, 4, 5, 6),
            EntryLoss.LOST_WRITES,
            Map.of(7, new DiskStamp(8, 9, 10, 11)))
        .writeTo(storage);
    samples.addBytes("disk identity", storage.readMetadata());
    StoredMetadata.writeMetadata(storage, ClusterMetadata.EMPTY);
    new StoredIncarnation(12, "a:1", List.of("b:2")).writeTo(storage.getStore());
    RestoreMark.setAll(storage.getStore());
    samples.addStore(storage.getStore());
    samples.addCodes(StoreKeys.class, ".*_(TABLE|GROUP)");
  }
}
