package io.tandemlog.bench.load;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of the machines that generate a run's load. Clients are dealt to shards in turn. */
public record Shard(int index, int count) {
  public static final Shard SINGLE = new Shard(0, 1);

  /**
   * Parses {@code I/N}.
   *
   * @throws IllegalArgumentException unless I is from 0 to N - 1
   */
  public static Shard parse(String text) {
    Matcher match = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})").matcher(text);
    if (!match.matches() || Integer.parseInt(match.group(1)) >= Integer.parseInt(match.group(2))) {
      throw new IllegalArgumentException("shard is \"" + text + "\"; expected I/N with 0 <= I < N");
    }
    return new Shard(Integer.parseInt(match.group(1)), Integer.parseInt(match.group(2)));
  }

  public boolean ownsClient(int clientIndex) {
    return clientIndex % count == index;
  }
}
