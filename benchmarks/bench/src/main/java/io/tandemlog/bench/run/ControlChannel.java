package io.tandemlog.bench.run;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Json;
import io.tandemlog.checker.digest.DeliveredRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Messages between the shards of a run, as records in streams of the cluster under test. Shard 0
 * follows one inbox, and every other shard follows its own stream and a broadcast stream.
 */
final class ControlChannel {
  static final int BROADCAST = -1;

  static final Duration TIMEOUT = Duration.ofMinutes(15);

  /** What a message is for. */
  enum Kind {
    CLOCK_REQUEST,
    CLOCK_REPLY,
    ARRIVAL,
    RELEASE,
    REPORT_CHUNK,
    FAILURE
  }

  /** {@code nanos} is a time of shard 0's {@link System#nanoTime}, where the kind has one. */
  record Message(Kind kind, int senderIndex, long nanos, String text) {}

  private final DriverClient client;
  private final Shard shard;
  private final String streamPrefix;
  private final String clockAddress;
  private final BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();

  /** Shard 0 names {@code clockAddress}, that of its {@link ClockSync}, in each clock reply. */
  ControlChannel(DriverClient client, Shard shard, String streamPrefix, String clockAddress)
      throws IOException, InterruptedException {
    this.client = client;
    this.shard = shard;
    this.streamPrefix = streamPrefix;
    this.clockAddress = clockAddress;
    // Until this shard has sent something, nothing is written to the stream checked here.
    String unusedStream = getStream(shard.index() == 0 ? BROADCAST : shard.index());
    try {
      if (client.stat(List.of(unusedStream)).get().getFirst().nextOffset() > 0) {
        throw new IOException("stream " + unusedStream + " has records; use a new run id");
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot reach the cluster: " + e.getMessage(), e);
    }
    followStream(shard.index());
    if (shard.index() != 0) {
      followStream(BROADCAST);
    }
  }

  private String getStream(int receiverIndex) {
    return streamPrefix + "control-" + (receiverIndex == BROADCAST ? "all" : receiverIndex);
  }

  private void followStream(int receiverIndex) {
    client.follow(
        getStream(receiverIndex),
        0,
        DriverClient.UNLIMITED,
        new DriverClient.FollowListener() {
          @Override
          public void onOpened(long offset) {}

          @Override
          public void onRecord(DeliveredRecord record) {
            Message message = Json.MAPPER.readValue(record.data(), Message.class);
            if (message.kind() == Kind.CLOCK_REQUEST) {
              sendMessage(message.senderIndex(), Kind.CLOCK_REPLY, System.nanoTime(), clockAddress);
            } else {
              inbox.add(message);
            }
          }

          @Override
          public void onEnded(boolean isTrimmed, String message) {
            addFailure(message);
          }
        });
  }

  /** Sends a message. The future completes once it is saved; a failure goes to the inbox. */
  CompletableFuture<Boolean> sendAndConfirm(int receiverIndex, Kind kind, long nanos, String text) {
    byte[] data = Json.MAPPER.writeValueAsBytes(new Message(kind, shard.index(), nanos, text));
    CompletableFuture<Boolean> isSaved = new CompletableFuture<>();
    DriverClient.CommitListener listener =
        new DriverClient.CommitListener() {
          @Override
          public void onCommitted(DriverClient.Acknowledgement acknowledgement) {
            isSaved.complete(true);
          }

          @Override
          public void onFailed(boolean isOutcomeKnown, String message) {
            addFailure(message);
            isSaved.complete(false);
          }
        };
    if (!client.trySubmit(
        List.of(new DriverClient.Append(getStream(receiverIndex), data)), null, listener)) {
      listener.onFailed(true, "the client's buffer is full");
    }
    return isSaved.completeOnTimeout(false, TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  void sendMessage(int receiverIndex, Kind kind, long nanos, String text) {
    var _ = sendAndConfirm(receiverIndex, kind, nanos, text);
  }

  private void addFailure(String description) {
    inbox.add(new Message(Kind.FAILURE, shard.index(), 0, description));
  }

  Message receiveMessage() throws IOException, InterruptedException {
    Message message = inbox.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    if (message == null) {
      throw new IOException("no message from another shard in " + TIMEOUT.toMinutes() + " minutes");
    } else if (message.kind() == Kind.FAILURE) {
      throw new IOException("shard " + message.senderIndex() + " failed: " + message.text());
    }
    return message;
  }
}
