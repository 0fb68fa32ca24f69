package io.tandemlog.simulator.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A client that sends exactly the frames that a test gives it, and never retries. */
final class RawClient {
  /** The index of {@code seen_timestamp} in a COMMIT body whose sequence is below 128. */
  private static final int SEEN_TIMESTAMP_INDEX = 3 + Long.BYTES;

  private final Scenario scenario;
  private final SimulatedProcess process;
  private final byte[] identity;
  private String credential;
  private final List<Integer> receivedFrameTypes = new ArrayList<>();
  private long submitMicros;
  private final Map<Long, Result> results = new HashMap<>();
  private final List<ErrorDetail> errors = new ArrayList<>();
  private Connection connection;
  private boolean isAdminAwaited;
  private String adminJson;

  /** A COMMIT_RESULT. Only the statuses that have offsets have any here. */
  record Result(int status, List<Long> offsets) {
    static final Result ABORTED = new Result(CommitStatus.ABORTED, List.of());

    static Result ofCommitted(Long... offsets) {
      return new Result(CommitStatus.COMMITTED, List.of(offsets));
    }
  }

  /** The fields of a COMMIT that appends {@code text} to each stream. The first is the sender. */
  record Commit(
      long sequence,
      long previousDistance,
      long watermarkDistance,
      String key,
      String text,
      List<String> streams) {
    static Commit of(long sequence, String text, String... streams) {
      return new Commit(sequence, 0, sequence - 1, "", text, List.of(streams));
    }

    Commit withPredecessor() {
      return new Commit(sequence, 1, watermarkDistance, key, text, streams);
    }

    Commit withEarlierSequencesFinished() {
      return new Commit(sequence, previousDistance, 0, key, text, streams);
    }

    Commit withKey(String newKey) {
      return new Commit(sequence, previousDistance, watermarkDistance, newKey, text, streams);
    }

    void writeBody(ByteBuf output, long submitMicros) {
      writeBody(output, submitMicros, text.getBytes(UTF_8));
    }

    void writeBody(ByteBuf output, long submitMicros, byte[] data) {
      Wire.writeVarint(output, sequence);
      Wire.writeVarint(output, previousDistance);
      Wire.writeVarint(output, watermarkDistance);
      Wire.writeString(output.writeLong(submitMicros).writeLong(0), key);
      Wire.writeString(output, streams.getFirst());
      Wire.writeVarint(output, streams.size());
      for (String stream : streams) {
        Wire.writeString(output, stream);
        // No expected offset, no cursor, one record, no header.
        Wire.writeBytes(output.writeBytes(new byte[] {0, 0, 1, 0}), data);
      }
      if (!key.isEmpty()) {
        output.writeZero(3); // pending_millis, repeat_millis and append_streams
      }
    }
  }

  RawClient(Scenario scenario, SimulatedNode gateway) {
    this(scenario, gateway, scenario.cluster.getSecret());
  }

  RawClient(Scenario scenario, SimulatedNode gateway, String credential) {
    this.credential = credential;
    this.scenario = scenario;
    identity = new byte[ClientIds.IDENTITY_BYTES];
    scenario.cluster.getScheduler().getRandom().nextBytes(identity);
    process = scenario.network.addHost("raw-" + ClientIds.deriveClientId(identity)).startProcess(1);
    submitMicros = process.getHost().getWallMicros();
    connectTo(gateway);
  }

  /** Opens another connection with the same identity, and ignores the former one from now on. */
  void connectTo(SimulatedNode gateway) {
    connection = null;
    process
        .getLoop(0)
        .execute(() -> process.getLoop(0).connect(gateway.getAddress(), new Handler()));
    scenario.cluster.waitUntil("a WELCOME", () -> connection != null);
  }

  /** Sets the credential of the next connection. */
  void setCredential(String newCredential) {
    credential = newCredential;
  }

  void shiftSubmitTime(Duration shift) {
    submitMicros += shift.toNanos() / 1000;
  }

  void sendCommit(Commit commit) {
    results.remove(commit.sequence);
    sendFrame(FrameType.COMMIT, output -> commit.writeBody(output, submitMicros));
  }

  /** Commits a successor, whose predecessor was sent since the last {@link #shiftSubmitTime}. */
  Result commitWithPreviousSubmitTime(Commit commit) {
    sendFrame(
        FrameType.COMMIT,
        output -> {
          commit.withPredecessor().writeBody(output, submitMicros);
          TaggedFields.writeVarintField(output, FieldTag.COMMIT_PREVIOUS_SUBMIT, 0);
        });
    return awaitResult(commit);
  }

  void sendCommit(CompressedCommit commit) {
    sendFrame(FrameType.COMMIT, output -> commit.writeBody(output, submitMicros));
  }

  /**
   * Moves the clock of the stream's leader ahead of cluster time, and returns the commit's
   * timestamp.
   */
  long commitAhead(long sequence, String stream, long leadMicros) {
    Commit commit = Commit.of(sequence, "", stream);
    long nowMicros = scenario.findLeader(stream).getNode().getClusterView(0).getClusterMicros();
    sendFrame(
        FrameType.COMMIT,
        output -> {
          int startIndex = output.writerIndex();
          commit.writeBody(output, nowMicros);
          output.setLong(startIndex + SEEN_TIMESTAMP_INDEX, nowMicros + leadMicros);
        });
    assertThat(awaitResult(commit).status()).isEqualTo(CommitStatus.COMMITTED);
    return nowMicros + leadMicros + 1;
  }

  /** Promises that no sequence below {@code bound} is sent again. */
  void sendFinished(long bound) {
    sendFrame(
        FrameType.FINISHED,
        output -> {
          Wire.writeVarint(output, bound);
          output.writeLong(submitMicros).writeByte(0);
        });
  }

  void sendTrim(String stream, long offset) {
    sendFrame(
        FrameType.TRIM,
        output -> {
          Wire.writeString(output.writeByte(2), stream);
          Wire.writeVarint(output, offset);
          output.writeLong(0);
        });
  }

  void sendDelete(String stream) {
    sendFrame(
        FrameType.DELETE,
        output -> {
          Wire.writeString(output.writeByte(3), stream);
          output.writeLong(0);
        });
  }

  void sendAdmin(String command, String argumentsJson) {
    adminJson = null;
    isAdminAwaited = true;
    sendFrame(
        FrameType.ADMIN,
        output -> {
          Wire.writeString(output.writeByte(1), command);
          Wire.writeString(output, argumentsJson);
        });
  }

  /** Returns the JSON of a command's response, or its error's message. */
  String callAdmin(String command, String argumentsJson) {
    sendAdmin(command, argumentsJson);
    scenario.cluster.waitUntil("a response to " + command, () -> adminJson != null);
    return adminJson;
  }

  void sendFrame(int frameType, Consumer<ByteBuf> bodyWriter) {
    ByteBuf output = Unpooled.buffer();
    int startIndex = Wire.beginFrame(output, frameType);
    bodyWriter.accept(output);
    Wire.endFrame(output, startIndex);
    sendBytes(output);
  }

  void sendBytes(ByteBuf bytes) {
    Connection current = connection;
    process.getLoop(0).execute(() -> current.write(bytes));
  }

  void stopReading() {
    Connection current = connection;
    process.getLoop(0).execute(() -> current.setReading(false));
  }

  /** Returns the result of a commit that was sent, and sends it again while the outcome is open. */
  Result awaitOutcome(Commit commit) {
    for (int attempt = 0; attempt < 500; attempt++) {
      Result result = awaitResult(commit);
      if (result.status != CommitStatus.RESEND && result.status != CommitStatus.REFUSED) {
        return result;
      }
      scenario.runFor(Scenario.STEP_NANOS);
      sendCommit(commit);
    }
    throw new AssertionError("no outcome for " + commit);
  }

  Result commit(Commit commit) {
    sendCommit(commit);
    return awaitOutcome(commit);
  }

  Result awaitResult(Commit commit) {
    scenario.cluster.waitUntil("a result for " + commit, () -> hasResult(commit));
    return results.get(commit.sequence);
  }

  boolean hasResult(Commit commit) {
    return results.containsKey(commit.sequence);
  }

  List<Integer> getReceivedFrameTypes() {
    return receivedFrameTypes;
  }

  /** Returns the errors of all responses, refused commits and connections so far. */
  List<ErrorDetail> getErrors() {
    return errors;
  }

  void crash() {
    process.crash();
  }

  private final class Handler implements ConnectionHandler {
    private Connection opened;

    @Override
    public void onOpen(Connection newConnection) {
      opened = newConnection;
      opened.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
      ByteBuf hello = Unpooled.buffer();
      Hello.ofClient(0, credential, identity).writeFrame(hello);
      opened.write(hello);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      receivedFrameTypes.add(frameType);
      if (frameType == FrameType.WELCOME) {
        connection = opened;
      } else if (frameType == FrameType.CONNECTION_ERROR) {
        errors.add(ErrorDetail.read(body));
      } else if (frameType == FrameType.RESPONSE) {
        Wire.readVarint(body);
        boolean isError = body.readBoolean();
        if (isError) {
          errors.add(ErrorDetail.read(body));
        }
        if (isAdminAwaited) {
          adminJson = isError ? errors.getLast().message() : Wire.readString(body);
        }
      } else if (frameType == FrameType.COMMIT_RESULT && opened.equals(connection)) {
        long sequence = Wire.readVarint(body);
        int status = body.readByte();
        if (status == CommitStatus.REFUSED) {
          errors.add(ErrorDetail.read(body));
        }
        long[] offsets =
            status < CommitStatus.ABORTED
                ? Wire.readVarints(body.skipBytes(Long.BYTES))
                : new long[0];
        results.put(sequence, new Result(status, Arrays.stream(offsets).boxed().toList()));
      }
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new AssertionError("the gateway sent a malformed frame: " + description);
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {}
  }
}
