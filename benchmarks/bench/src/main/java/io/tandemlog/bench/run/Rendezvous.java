package io.tandemlog.bench.run;

import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.run.ControlChannel.Kind;
import io.tandemlog.bench.run.ControlChannel.Message;
import io.tandemlog.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets the shards of a run start together, share shard 0's clock, finish together and merge their
 * reports. One thread calls the methods, in the order in which they are declared.
 */
final class Rendezvous {
  private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_CLOCK_SAMPLE_COUNT = 32;

  /** Each sample costs shard 0 a delivery and a commit. */
  private static final int MAX_TOTAL_CLOCK_SAMPLE_COUNT = 2000;

  private static final int REPORT_CHUNK_CHARS = 256 << 10;

  private final ControlChannel channel;
  private final ClockSync clockSync;
  private final Shard shard;
  private final String fingerprint;
  private String clockAddress = "";

  Rendezvous(ControlChannel channel, ClockSync clockSync, Shard shard, Workload workload) {
    this.clockSync = clockSync;
    this.channel = channel;
    this.shard = shard;
    fingerprint = shard.count() + "/" + Integer.toHexString(workload.toString().hashCode());
  }

  /** Waits for all shards, and returns the start of the first phase on shard 0's clock. */
  long agreeOnStart() throws IOException, InterruptedException {
    if (shard.index() != 0) {
      OffsetBounds bounds = measureClockOffset();
      clockSync.startClient(clockAddress, bounds);
    }
    return awaitAllShards();
  }

  /** Waits until all shards have drained. A last measurement bounds the drift even without UDP. */
  void awaitDrained() throws IOException, InterruptedException {
    awaitAllShards();
    if (shard.index() != 0) {
      clockSync.correctClock(clockSync.narrowBounds(measureClockOffset()));
    }
  }

  /** Returns all partial reports on shard 0. The other shards send theirs and return only that. */
  List<PartialReport> gatherReports(PartialReport own) throws IOException, InterruptedException {
    List<PartialReport> reports = new ArrayList<>(List.of(own));
    if (shard.index() != 0) {
      String json = Json.MAPPER.writeValueAsString(own) + "\n";
      for (int start = 0; start < json.length(); start += REPORT_CHUNK_CHARS) {
        String chunk = json.substring(start, Math.min(json.length(), start + REPORT_CHUNK_CHARS));
        if (!channel.sendAndConfirm(0, Kind.REPORT_CHUNK, 0, chunk).join()) {
          throw new IOException("cannot send the partial report to shard 0");
        }
      }
      return reports;
    }
    Map<Integer, String> textByShard = new HashMap<>();
    while (reports.size() < shard.count()) {
      Message chunk = channel.receiveMessage();
      String text = textByShard.merge(chunk.senderIndex(), chunk.text(), String::concat);
      if (text.endsWith("\n")) {
        reports.add(Json.MAPPER.readValue(text, PartialReport.class));
        textByShard.remove(chunk.senderIndex());
      }
    }
    return reports;
  }

  private OffsetBounds measureClockOffset() throws IOException, InterruptedException {
    OffsetBounds bounds = OffsetBounds.UNKNOWN;
    int sampleCount =
        Math.clamp(MAX_TOTAL_CLOCK_SAMPLE_COUNT / shard.count(), 1, MAX_CLOCK_SAMPLE_COUNT);
    for (int sample = 0; sample < sampleCount; sample++) {
      long sentNanos = System.nanoTime();
      channel.sendMessage(0, Kind.CLOCK_REQUEST, 0, "");
      Message reply = channel.receiveMessage();
      bounds = bounds.addSample(sentNanos, reply.nanos(), System.nanoTime());
      clockAddress = reply.text();
    }
    return bounds;
  }

  /** Returns a time shortly after the last shard arrived, on shard 0's clock. */
  private long awaitAllShards() throws IOException, InterruptedException {
    if (shard.index() != 0) {
      channel.sendMessage(0, Kind.ARRIVAL, 0, fingerprint);
      return channel.receiveMessage().nanos();
    }
    Set<Integer> arrivedShards = new HashSet<>(List.of(0));
    while (arrivedShards.size() < shard.count()) {
      Message arrival = channel.receiveMessage();
      if (!arrival.text().equals(fingerprint) || !arrivedShards.add(arrival.senderIndex())) {
        String problem =
            "shard "
                + arrival.senderIndex()
                + " runs twice, or has another workload, rate or shard count";
        channel.sendAndConfirm(ControlChannel.BROADCAST, Kind.FAILURE, 0, problem).join();
        throw new IOException(problem);
      }
    }
    long releaseNanos = System.nanoTime() + START_DELAY_NANOS;
    channel.sendMessage(ControlChannel.BROADCAST, Kind.RELEASE, releaseNanos, "");
    return releaseNanos;
  }
}
