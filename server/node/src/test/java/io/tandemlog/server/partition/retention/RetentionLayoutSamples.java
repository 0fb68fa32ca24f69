package io.tandemlog.server.partition.retention;

import io.tandemlog.server.LayoutSamples;
import io.tandemlog.server.messages.StreamName;
import java.util.List;

/** Samples of the retention index. */
public final class RetentionLayoutSamples {
  private RetentionLayoutSamples() {}

  public static void addSamples(LayoutSamples samples) {
    StreamName name = new StreamName(new byte[] {'b'});
    NameRange range =
        new NameRange(new StreamName(new byte[] {'a'}), new StreamName(new byte[] {'c'}), 2);
    RangeSummary summary = new RangeSummary(1, range, new SizeHistogram());
    summary.sizes.addBytes(1_000_000, 3);
    summary.revision = 4;
    summary.addedBytes = 5;
    summary.oldestTimestamp = 6;
    summary.buildOffset = 7;
    samples.addBytes("retention summary", summary.encode());
    samples.addBytes(
        "retention block",
        new ExpiryBlock(List.of(new ExpiryEntry(8, name, 9)), 0).encodeEntries());
  }
}
