package io.tandemlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The streams behind {@link FakeGateway}s, and what tests observe. All of it runs on one loop. */
final class FakeCluster {
  static final long CLUSTER_ID = 77;

  final List<FakeGateway> gateways = new ArrayList<>();
  final List<ReceivedCommit> commits = new ArrayList<>();
  final List<long[]> finishedReports = new ArrayList<>();
  final Map<String, List<byte[]>> streams = new HashMap<>();
  final Map<String, Long> firstOffsets = new HashMap<>();

  /** By default a test takes commits from {@link #commits} and answers them itself. */
  Consumer<ReceivedCommit> commitHandler = commits::add;

  List<String> addresses = List.of();
  long incarnationId;
  long clusterId = CLUSTER_ID;
  int commitWindowBytes = 8 << 20;
  String secret = "";
  long clockOffsetMicros;
  long creditFrameCount;
  long sentRecordCount;

  FakeGateway accept(EventLoop loop) {
    return new FakeGateway(this, loop);
  }

  FakeGateway getGateway() {
    assertThat(gateways).hasSize(1);
    return gateways.getFirst();
  }

  List<byte[]> getRecords(String stream) {
    return streams.computeIfAbsent(stream, _ -> new ArrayList<>());
  }

  StreamState getState(String stream) {
    long firstOffset = firstOffsets.getOrDefault(stream, 0L);
    return new StreamState(
        firstOffset, streams.getOrDefault(stream, List.of()).size(), false, Map.of());
  }

  void append(String stream, int recordCount, int dataBytes) {
    byte[] data = new byte[dataBytes];
    for (int i = 0; i < recordCount; i++) {
      getRecords(stream).add(data);
    }
    gateways.forEach(gateway -> gateway.onAppended(stream));
  }
}
