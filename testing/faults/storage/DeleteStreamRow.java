import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.disk.DataDirectory;

/** Arguments: the data directory of a stopped node, and a stream of partition 0. */
void main(String[] arguments) throws IOException {
  StreamName name = new StreamName(arguments[1].getBytes(StandardCharsets.UTF_8));
  byte[] key = PartitionKeys.getStreamKey(0, name);
  try (DataDirectory directory =
      DataDirectory.open(Path.of(arguments[0]), StorageSettings.forMemory(1 << 28), _ -> {})) {
    Objects.requireNonNull(directory.getStore().get(key), "the stream has no stored row");
    directory.getStore().write(batch -> batch.delete(key));
    directory.getStore().flush();
  }
}
