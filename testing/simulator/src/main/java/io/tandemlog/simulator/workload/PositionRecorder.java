package io.tandemlog.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Follows streams from offset 0, and keeps each record's text and position. */
final class PositionRecorder implements FollowHandler {
  private final Map<String, List<String>> textsByStream = new TreeMap<>();
  private final Map<String, TandemException> errorsByStream = new TreeMap<>();
  private final Map<String, List<String>> identitiesByStream = new TreeMap<>();
  private final List<StoredPosition> positions = new ArrayList<>();

  /** The position after the record at {@code offset - 1}, as an application stores it. */
  record StoredPosition(String stream, int offset, String text) {
    /** Returns the error that refuses a follow from this position, or nothing once it opens. */
    CompletableFuture<Optional<ErrorCode>> resumeFollow(TandemClient client) {
      CompletableFuture<Optional<ErrorCode>> outcome = new CompletableFuture<>();
      FollowHandler handler =
          new FollowHandler() {
            @Override
            public void onRecord(StreamRecord record) {}

            @Override
            public void onOpened(String openedStream, long openedOffset) {
              outcome.complete(Optional.empty());
            }

            @Override
            public void onError(String endedStream, TandemException error) {
              outcome.complete(Optional.of(error.getCode()));
            }
          };
      Follow follow =
          client.follow(
              stream, FollowOptions.from(Position.parse(text)).withManualDemand(0), handler);
      return outcome.whenComplete((_, _) -> follow.close());
    }
  }

  private PositionRecorder() {}

  static PositionRecorder followStreams(TandemClient client, List<String> streams) {
    PositionRecorder recorder = new PositionRecorder();
    streams.forEach(stream -> recorder.textsByStream.put(stream, new ArrayList<>()));
    client.createFollowSet(recorder).add(streams, FollowOptions.from(Position.offset(0)));
    return recorder;
  }

  @Override
  public void onRecord(StreamRecord record) {
    List<String> texts = getTexts(record.getStream());
    texts.add(record.getText());
    getIdentities(record.getStream()).add(formatIdentity(record));
    positions.add(
        new StoredPosition(record.getStream(), texts.size(), record.getNextPosition().toString()));
  }

  @Override
  public void onError(String stream, TandemException error) {
    errorsByStream.put(stream, error);
  }

  List<String> getTexts(String stream) {
    return requireNonNull(textsByStream.get(stream));
  }

  List<String> getIdentities(String stream) {
    return identitiesByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
  }

  /** A client commits a text again, as another transaction, if a recovery has aborted the first. */
  static String formatIdentity(StreamRecord record) {
    return record.getText() + "/" + record.getSequence() + "@" + record.getTimestamp();
  }

  @Nullable TandemException getError(String stream) {
    return errorsByStream.get(stream);
  }

  List<StoredPosition> getPositions() {
    return positions;
  }

  /** Runs the simulation until {@code checker} has had the outcome of each position. */
  void resumeAll(
      SimulatedCluster cluster,
      TandemClient client,
      BiConsumer<StoredPosition, Optional<ErrorCode>> checker) {
    var outcomes = positions.stream().map(position -> position.resumeFollow(client)).toList();
    for (int i = 0; i < outcomes.size(); i++) {
      checker.accept(positions.get(i), cluster.waitFor(outcomes.get(i)));
    }
  }

  /** Returns whether {@code texts} begins with the followed records below {@code offset}. */
  boolean isPrefixOf(List<String> texts, String stream, int offset) {
    return offset <= texts.size()
        && texts.subList(0, offset).equals(getTexts(stream).subList(0, offset));
  }
}
