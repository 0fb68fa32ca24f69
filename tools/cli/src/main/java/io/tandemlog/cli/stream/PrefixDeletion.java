package io.tandemlog.cli.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.Console;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamState;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.ExitCode;

/** Deletes exactly the streams of one listing, once the user has seen and confirmed it. */
record PrefixDeletion(Console console, TandemClient client, String prefix) {
  private static final int SHOWN_STREAM_COUNT = 20;
  private static final int MAX_PENDING_COUNT = Limits.MAX_REQUESTS_PER_CONNECTION / 2;

  /** Returns the exit code. */
  int run(boolean isConfirmed, StateOptions stateOptions) throws IOException {
    List<StreamSummary> streams = new ArrayList<>();
    client.listAll(prefix, "", Long.MAX_VALUE, streams::addAll).join();
    if (streams.isEmpty()) {
      console.printNotice("no stream has the prefix \"" + prefix + "\"");
      return ExitCode.OK;
    }
    describeStreams(streams);
    if (!isConfirmed && !askForConfirmation()) {
      console.printNotice("nothing is deleted; answer yes, or add --yes");
      return ExitCode.SOFTWARE;
    }
    List<String> names = streams.stream().map(StreamSummary::name).toList();
    List<StreamState> states = new ArrayList<>();
    try {
      deleteStreams(streams, states);
    } finally {
      stateOptions.printStates(console, names.subList(0, states.size()), states);
    }
    return ExitCode.OK;
  }

  private void describeStreams(List<StreamSummary> streams) {
    console.printNotice(
        "this permanently deletes %d streams with %d records:"
            .formatted(
                streams.size(),
                streams.stream()
                    .mapToLong(stream -> stream.nextOffset() - stream.firstOffset())
                    .sum()));
    streams.stream()
        .limit(SHOWN_STREAM_COUNT)
        .forEach(stream -> console.printNotice("  " + stream.name()));
    if (streams.size() > SHOWN_STREAM_COUNT) {
      console.printNotice(
          "  and %d more, which \"tandem streams PREFIX\" lists"
              .formatted(streams.size() - SHOWN_STREAM_COUNT));
    }
  }

  private boolean askForConfirmation() throws IOException {
    console.printNotice("delete them? [y/N]");
    String answer = new BufferedReader(new InputStreamReader(console.input(), UTF_8)).readLine();
    return answer != null && answer.strip().matches("(?i)y|yes");
  }

  /** Adds each stream's new state to {@code states}, in order. */
  private void deleteStreams(List<StreamSummary> streams, List<StreamState> states) {
    ArrayDeque<CompletableFuture<StreamState>> pending = new ArrayDeque<>();
    while (states.size() < streams.size()) {
      int nextIndex = states.size() + pending.size();
      if (nextIndex < streams.size() && pending.size() < MAX_PENDING_COUNT) {
        pending.add(deleteUnlessExpired(streams.get(nextIndex)));
      } else {
        states.add(pending.remove().join());
      }
    }
  }

  private CompletableFuture<StreamState> deleteUnlessExpired(StreamSummary stream) {
    return client
        .deleteListed(stream)
        .exceptionallyCompose(
            error ->
                TandemException.unwrap(error).getCode() == ErrorCode.STREAM_NOT_FOUND
                    ? client.stat(stream.name())
                    : CompletableFuture.failedFuture(error));
  }
}
