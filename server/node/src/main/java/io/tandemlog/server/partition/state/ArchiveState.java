package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.partition.index.UploadTable;
import java.util.ArrayList;
import java.util.List;

/** A replica's applied ARCHIVE rows on their way to the {@link UploadTable}. */
public final class ArchiveState {
  /** Oldest first. It includes those of the running checkpoint. */
  private final List<UploadTable.Entry> unstoredEntries = new ArrayList<>();

  private int checkpointEntryCount;
  private long unstoredBytes;
  private boolean hasNewStoredUploads;
  private int pinCount;

  /** The caller must wait until the row is applied before it writes another. */
  public static void writeRow(ArrayWriter output, ArchiveUpload upload) {
    output.writeByte(Rows.ARCHIVE).writeBytes(upload.toByteArray());
  }

  /** Checks whether the store has uploads, before the loop uses this state. Blocks. */
  public void inspectTable(UploadTable table) {
    hasNewStoredUploads = !table.isEmpty();
  }

  /** Returns whether the table has got entries since the last call. */
  public boolean pollStoredUploads() {
    boolean hadUploads = hasNewStoredUploads;
    hasNewStoredUploads = false;
    return hadUploads;
  }

  public List<ArchiveUpload> listUnstoredUploads() {
    return unstoredEntries.stream().map(UploadTable.Entry::upload).toList();
  }

  /**
   * Keeps sweeps from deleting the objects of a backup's view, while this replica leads and until
   * the result is run once.
   */
  public Runnable pinObjects() {
    pinCount++;
    return () -> pinCount--;
  }

  public boolean isPinned() {
    return pinCount > 0;
  }

  long getUnstoredBytes() {
    return unstoredBytes;
  }

  void applyRow(long previousEntryIndex, byte[] body) {
    unstoredEntries.add(
        new UploadTable.Entry(previousEntryIndex, Protos.parse(ArchiveUpload.parser(), body, 0)));
    unstoredBytes += getHeapBytes(unstoredEntries.getLast());
  }

  List<UploadTable.Entry> startCheckpoint() {
    checkpointEntryCount = unstoredEntries.size();
    return List.copyOf(unstoredEntries);
  }

  void finishCheckpoint() {
    List<UploadTable.Entry> stored = unstoredEntries.subList(0, checkpointEntryCount);
    stored.forEach(entry -> unstoredBytes -= getHeapBytes(entry));
    hasNewStoredUploads |= !stored.isEmpty();
    stored.clear();
  }

  /** A decoded extent takes up to about four times its encoding. */
  private static long getHeapBytes(UploadTable.Entry entry) {
    return 4L * entry.upload().getSerializedSize();
  }
}
