package io.tandemlog.server.partition.retention;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.TrimBoundary;
import java.util.HashMap;
import java.util.Map;

/** Derives the row of each stream's trim from the records that a page of retention has visited. */
final class TrimPlan {
  private final Map<StreamName, Run> lastRuns = new HashMap<>();

  /** A stream's last selected records that share a timestamp. */
  private record Run(long startOffset, long endOffset, long timestamp, int lastChecksum) {}

  /** {@code stateBytes} is the size of the stream's stored value. */
  record Trim(StreamName name, long firstOffset, RecordStamp stamp, int stateBytes) {}

  /** Adds a record to trim. A stream's records come in order from its first offset, maybe twice. */
  void addRecord(StreamName name, long offset, long timestamp, int checksum) {
    Run run = lastRuns.get(name);
    if (run == null || offset >= run.endOffset) {
      long startOffset = run != null && run.timestamp == timestamp ? run.startOffset : offset;
      lastRuns.put(name, new Run(startOffset, offset + 1, timestamp, checksum));
    }
  }

  /** Blocks. */
  Trim createTrim(IndexTable table, StreamName name) {
    byte[] encoded = table.readValue(name);
    StreamValue value =
        encoded == null ? StreamValue.getDefaultInstance() : StreamValueCodec.decode(encoded);
    long firstOffset = value.getFirstOffset();
    RecordStamp stamp = TrimBoundary.readFields(value).getStamp();
    Run run = lastRuns.get(name);
    if (run != null && run.endOffset > firstOffset) {
      stamp =
          run.startOffset > firstOffset
              ? new RecordStamp(
                  run.timestamp, Math.toIntExact(run.endOffset - run.startOffset), run.lastChecksum)
              : stamp.addRecords(run.timestamp, run.endOffset - firstOffset, run.lastChecksum);
      firstOffset = run.endOffset;
    }
    return new Trim(name, firstOffset, stamp, encoded == null ? 0 : encoded.length);
  }
}
