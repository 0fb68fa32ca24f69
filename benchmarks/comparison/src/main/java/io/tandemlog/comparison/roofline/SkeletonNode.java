package io.tandemlog.comparison.roofline;

import io.tandemlog.bench.report.Json;
import io.tandemlog.comparison.process.ServerProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** One loop of a node that is gateway, leader and follower, and only forwards and logs frames. */
public final class SkeletonNode {
  private static final int NODE_COUNT = ServerProcesses.NODE_COUNT;

  private final int nodeIndex;
  private final GroupCommitLog log;

  /** The peers by node index, followed by the clients. This node's own element is unused. */
  private final Link[] links;

  private SkeletonNode(SkeletonSettings settings, int nodeIndex, GroupCommitLog log) {
    this.nodeIndex = nodeIndex;
    this.log = log;
    links = new Link[NODE_COUNT + settings.clientCount()];
  }

  /** Runs a node. The arguments are its index, its log file and the settings as JSON. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    SkeletonSettings settings = Json.MAPPER.readValue(arguments[2], SkeletonSettings.class);
    GroupCommitLog log = new GroupCommitLog();
    for (int index = 0; index < settings.loopCount(); index++) {
      int loopIndex = index;
      SkeletonNode node = new SkeletonNode(settings, Integer.parseInt(arguments[0]), log);
      Thread.ofPlatform()
          .start(
              () -> {
                try {
                  node.connectLinks(settings, loopIndex);
                  node.runLoop(settings.tickNanos());
                } catch (IOException | RuntimeException e) {
                  System.err.println("node " + arguments[0] + " stops: " + e);
                  Runtime.getRuntime().halt(1);
                }
              });
    }
    log.runWriter(
        new SyncedFile(Path.of(arguments[1]), settings.fileBytes()), settings.syncIntervalNanos());
  }

  private void connectLinks(SkeletonSettings settings, int loopIndex) throws IOException {
    int outputBytes = 2 * SkeletonSettings.WINDOW_BYTES;
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), settings.getPort(nodeIndex, loopIndex)));
      for (int peer = 0; peer < nodeIndex; peer++) {
        links[peer] = Link.connect(settings.getPort(peer, loopIndex), nodeIndex, outputBytes);
      }
      for (int count = nodeIndex + 1; count < links.length; count++) {
        SocketChannel channel = listener.accept();
        int linkIndex = channel.socket().getInputStream().read();
        links[linkIndex] =
            new Link(channel, linkIndex < NODE_COUNT ? outputBytes : SkeletonSettings.WINDOW_BYTES);
      }
    }
  }

  private void runLoop(long tickNanos) throws IOException {
    List<Link> openLinks = Arrays.stream(links).filter(link -> link != null).toList();
    Link.FrameHandler handler =
        (buffer, start, length) ->
            handleFrame(buffer.get(start + Link.HOP_OFFSET), buffer, start, length);
    while (true) {
      long nextNanos = System.nanoTime() + tickNanos;
      for (Link link : openLinks) {
        link.readFrames(handler);
      }
      for (Link link : openLinks) {
        link.flush();
      }
      LockSupport.parkNanos(nextNanos - System.nanoTime());
    }
  }

  private void handleFrame(byte hop, ByteBuffer buffer, int start, int length) {
    int gateway = buffer.get(start + Link.GATEWAY_OFFSET);
    switch (hop) {
      case Link.TO_GATEWAY ->
          sendFrame(buffer.get(start + Link.LEADER_OFFSET), Link.TO_LEADER, buffer, start, length);
      case Link.TO_LEADER -> {
        log.appendRecord(buffer, start, length);
        sendFrame((nodeIndex + 1) % NODE_COUNT, Link.TO_FOLLOWER, buffer, start, length);
        sendFrame((nodeIndex + 2) % NODE_COUNT, Link.TO_FOLLOWER, buffer, start, length);
        sendFrame(gateway, Link.TO_CLIENT, buffer, start, length);
      }
      case Link.TO_FOLLOWER -> {
        log.appendRecord(buffer, start, length);
        // The header alone tells the load that this copy has left its window.
        sendFrame(gateway, Link.TO_CLIENT, buffer, start, Link.HEADER_BYTES);
      }
      default ->
          links[NODE_COUNT + buffer.get(start + Link.CLIENT_OFFSET)].addFrame(
              hop, buffer, start, length);
    }
  }

  private void sendFrame(int targetNode, byte hop, ByteBuffer buffer, int start, int length) {
    if (targetNode == nodeIndex) {
      handleFrame(hop, buffer, start, length);
    } else {
      links[targetNode].addFrame(hop, buffer, start, length);
    }
  }
}
