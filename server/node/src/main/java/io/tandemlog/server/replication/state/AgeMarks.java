package io.tandemlog.server.replication.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.replication.log.AgeMark;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** A group's applied age marks, thinned. Immutable, and equal on replicas at one applied index. */
public final class AgeMarks {
  static final AgeMarks EMPTY = new AgeMarks(AgeMark.NONE, new long[0], new long[0]);

  /** Thinning leaves gaps of at most 1% of the marks' age, by which expiry can be late. */
  private static final int GAP_DIVISOR = 100;

  private final AgeMark latest;

  /** The marks that raised the timestamp, oldest first. */
  private final long[] agesMicros;

  private final long[] timestamps;

  private AgeMarks(AgeMark latest, long[] agesMicros, long[] timestamps) {
    this.latest = latest;
    this.agesMicros = agesMicros;
    this.timestamps = timestamps;
  }

  static AgeMarks read(ByteBuf input) {
    return new AgeMarks(AgeMark.read(input), readAscending(input), readAscending(input));
  }

  void write(ByteBuf output) {
    latest.write(output);
    writeAscending(output, agesMicros);
    writeAscending(output, timestamps);
  }

  public AgeMark getLatest() {
    return latest;
  }

  /** Returns the timestamp of the newest mark whose age is at most {@code ageMicros}, or 0. */
  public long findTimestampAt(long ageMicros) {
    int result = Arrays.binarySearch(agesMicros, ageMicros);
    int index = result >= 0 ? result : -result - 2;
    return index < 0 ? 0 : timestamps[index];
  }

  public AgeMarks withMark(AgeMark mark) {
    if (mark.ageMicros() < latest.ageMicros()) {
      throw new IllegalStateException("the age decreases from " + latest + " to " + mark);
    }
    int count = timestamps.length;
    if (mark.timestamp() <= (count == 0 ? 0 : timestamps[count - 1])) {
      return new AgeMarks(mark, agesMicros, timestamps);
    }
    LongArrayList keptAges = new LongArrayList(count + 1);
    LongArrayList keptTimestamps = new LongArrayList(count + 1);
    long previousAgeMicros = 0;
    for (int i = 0; i < count; i++) {
      long nextAgeMicros = i + 1 < count ? agesMicros[i + 1] : mark.ageMicros();
      long maxGapMicros = (mark.ageMicros() - nextAgeMicros) / GAP_DIVISOR;
      if (i == 0 || nextAgeMicros - previousAgeMicros > maxGapMicros) {
        previousAgeMicros = agesMicros[i];
        keptAges.add(agesMicros[i]);
        keptTimestamps.add(timestamps[i]);
      }
    }
    keptAges.add(mark.ageMicros());
    keptTimestamps.add(mark.timestamp());
    return new AgeMarks(mark, keptAges.toLongArray(), keptTimestamps.toLongArray());
  }

  private static void writeAscending(ByteBuf output, long[] values) {
    long[] deltas = new long[values.length];
    Arrays.setAll(deltas, i -> values[i] - (i == 0 ? 0 : values[i - 1]));
    Wire.writeVarints(output, deltas);
  }

  private static long[] readAscending(ByteBuf input) {
    long[] values = Wire.readVarints(input);
    for (int i = 1; i < values.length; i++) {
      values[i] += values[i - 1];
    }
    return values;
  }
}
