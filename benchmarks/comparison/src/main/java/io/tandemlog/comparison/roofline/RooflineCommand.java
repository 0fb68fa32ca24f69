package io.tandemlog.comparison.roofline;

import io.tandemlog.bench.report.Json;
import io.tandemlog.comparison.process.ServerProcesses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Generates the skeleton's load, and reports its rate and CPU time. */
@Command(
    name = "roofline",
    description =
        "Move the bytes of exchanges through 3 processes and to disk, without a protocol.")
public final class RooflineCommand implements Callable<Integer> {
  private static final int NODE_COUNT = ServerProcesses.NODE_COUNT;

  /** A receipt and a result, each with 44 bytes for its stream name and transaction id. */
  private static final int[] RECORD_BYTES = {108, 2092};

  /** Each record returns once from its leader, and as a header from each follower. */
  private static final int FRAMES_PER_EXCHANGE = 2 * NODE_COUNT;

  private static final int MAX_IN_FLIGHT_COUNT = SkeletonSettings.WINDOW_BYTES / 2200;

  @Option(names = "--rate", description = "Exchanges per second. The default saturates.")
  private double rate = 1e8;

  @Option(names = "--loops", description = "Threads per node, and load threads.")
  private int loopCount = 4;

  @Option(
      names = "--clients-per-loop",
      description = "Client connections of each thread of a node.")
  private int clientCount = 4;

  @Option(
      names = "--tick-micros",
      description = "The interval at which a thread reads and flushes its connections.")
  private long tickMicros = 2000;

  @Option(names = "--sync-interval-micros", description = "The minimum interval of group commits.")
  private long syncIntervalMicros = 4000;

  @Option(names = "--base-port", description = "The first loopback port.")
  private int basePort = 21_200;

  @Mixin private final Measurement measurement = new Measurement();
  @Mixin private final ServerProcesses processes = new ServerProcesses();

  private final LongAdder exchangeCount = new LongAdder();

  @Override
  public Integer call() throws IOException, InterruptedException {
    SkeletonSettings settings =
        new SkeletonSettings(
            basePort,
            loopCount,
            clientCount,
            tickMicros * 1000,
            syncIntervalMicros * 1000,
            measurement.getFileBytes());
    try (processes) {
      List<Process> nodes = new ArrayList<>();
      for (int index = 0; index < NODE_COUNT; index++) {
        nodes.add(
            processes.startJvm(
                index,
                NODE_COUNT,
                List.of(
                    SkeletonNode.class.getName(),
                    "" + index,
                    processes.getDirectory() + "/log-" + index,
                    Json.MAPPER.writeValueAsString(settings))));
      }
      processes.pinLoad();
      for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT * clientCount; index++) {
          links.add(
              Link.connect(
                  settings.getPort(index % NODE_COUNT, loopIndex),
                  NODE_COUNT + index / NODE_COUNT,
                  SkeletonSettings.WINDOW_BYTES));
        }
        Thread.ofPlatform().daemon().start(() -> runLoad(links, settings.tickNanos()));
      }
      measurement.printWindows(nodes, exchangeCount);
    }
    return 0;
  }

  private void runLoad(List<Link> links, long tickNanos) {
    SplittableRandom random = new SplittableRandom();
    ByteBuffer frame = SyncedFile.allocateBuffer(SyncedFile.BLOCK_BYTES);
    long startNanos = System.nanoTime();
    long sentCount = 0;
    long completedCount = 0;
    long[] frameCount = {0};
    try {
      while (true) {
        long nowNanos = System.nanoTime();
        for (Link link : links) {
          link.readFrames((_, _, _) -> frameCount[0]++);
        }
        exchangeCount.add(frameCount[0] / FRAMES_PER_EXCHANGE - completedCount);
        completedCount = frameCount[0] / FRAMES_PER_EXCHANGE;
        long dueCount = (long) ((double) (nowNanos - startNanos) / 1e9 * rate / loopCount);
        for (; sentCount < Math.min(dueCount, completedCount + MAX_IN_FLIGHT_COUNT); sentCount++) {
          Link link = links.get(random.nextInt(links.size()));
          for (int length : RECORD_BYTES) {
            frame
                .put(Link.LEADER_OFFSET, (byte) random.nextInt(NODE_COUNT))
                .put(Link.GATEWAY_OFFSET, (byte) random.nextInt(NODE_COUNT))
                .put(Link.CLIENT_OFFSET, (byte) random.nextInt(clientCount));
            link.addFrame(Link.TO_GATEWAY, frame, 0, length);
          }
        }
        for (Link link : links) {
          link.flush();
        }
        LockSupport.parkNanos(nowNanos + tickNanos - System.nanoTime());
      }
    } catch (IOException e) {
      // The nodes have ended: at the end of the run, or by a failure that the measurement reports.
    }
  }
}
