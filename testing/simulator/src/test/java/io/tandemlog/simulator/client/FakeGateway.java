package io.tandemlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Welcome;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The server side of one client connection, with the protocol's credit rules and no cluster. */
final class FakeGateway implements ConnectionHandler {
  /** A follow's position and credit. */
  static final class Subscription {
    long id;
    String stream;
    boolean isHeadersOnly;
    long offset;
    long recordCredit;
    long byteCredit;
    boolean isCaughtUp;
    boolean isEnded;
  }

  final EventLoop loop;
  final Map<Long, Subscription> subscriptions = new HashMap<>();
  private final FakeCluster cluster;
  private final Map<String, List<Subscription>> subscriptionsByStream = new HashMap<>();
  private final LinkedHashSet<Subscription> ready = new LinkedHashSet<>();
  private Connection connection;
  private ByteBuf output;
  private long connectionCredit;
  private long unansweredRequestId;

  FakeGateway(FakeCluster cluster, EventLoop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  @Override
  public void onOpen(Connection connection) {
    this.connection = connection;
    connection.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    cluster.gateways.add(this);
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    switch (frameType) {
      case FrameType.HELLO -> onHello(Hello.read(body));
      case FrameType.PING -> send(FrameType.PONG, pong -> pong.writeLong(getClusterMicros()));
      case FrameType.COMMIT -> cluster.commitHandler.accept(ReceivedCommit.read(this, body));
      case FrameType.FINISHED -> {
        LongStream bound = LongStream.of(Wire.readVarint(body));
        long[] exceptions = Wire.readVarints(body.skipBytes(Long.BYTES));
        cluster.finishedReports.add(LongStream.concat(bound, LongStream.of(exceptions)).toArray());
      }
      case FrameType.FOLLOW_OPEN -> onFollowOpen(body);
      case FrameType.FOLLOW_CREDIT -> {
        cluster.creditFrameCount++;
        Subscription subscription = subscriptions.get(Wire.readVarint(body));
        subscription.recordCredit += Wire.readVarint(body);
        subscription.byteCredit += Wire.readVarint(body);
        ready.add(subscription);
      }
      case FrameType.FOLLOW_CLOSE -> {
        Subscription subscription = subscriptions.remove(Wire.readVarint(body));
        subscription.isEnded = true;
        subscriptionsByStream.get(subscription.stream).remove(subscription);
        send(FrameType.FOLLOW_CLOSED, closed -> Wire.writeVarint(closed, subscription.id));
      }
      case FrameType.DELIVERY_CREDIT -> {
        cluster.creditFrameCount++;
        connectionCredit += Wire.readVarint(body);
      }
      case FrameType.STAT -> onStat(body);
      case FrameType.TRIM, FrameType.DELETE -> unansweredRequestId = Wire.readVarint(body);
      case FrameType.ADMIN ->
          respond(
              Wire.readVarint(body),
              result -> {
                Wire.writeString(result, "{}");
                result.writeBoolean(false);
              });
      default -> throw new AssertionError("unexpected frame type " + frameType);
    }
    deliver();
  }

  @Override
  public void onMalformedFrame(String description) {
    throw new AssertionError(description);
  }

  @Override
  public void onWritable() {
    deliver();
  }

  @Override
  public void onClosed(String reason) {
    cluster.gateways.remove(this);
  }

  void close() {
    connection.close();
  }

  void onAppended(String stream) {
    ready.addAll(subscriptionsByStream.getOrDefault(stream, List.of()));
    deliver();
  }

  /** Answers the latest TRIM or DELETE. */
  void refuseRequest(ErrorDetail error) {
    send(
        FrameType.RESPONSE,
        response -> {
          Wire.writeVarint(response, unansweredRequestId);
          error.write(response.writeBoolean(true));
        });
  }

  void endFollows(String stream, ErrorDetail error) {
    subscriptionsByStream.get(stream).forEach(subscription -> end(subscription, error));
  }

  void send(int frameType, Consumer<ByteBuf> fields) {
    int startIndex = Wire.beginFrame(getOutput(), frameType);
    fields.accept(output);
    Wire.endFrame(output, startIndex);
    if (output.readableBytes() > 64 << 10) {
      flush();
    }
  }

  private ByteBuf getOutput() {
    if (output == null) {
      output = loop.getAllocator().ioBuffer();
      loop.deferFlush(this::flush);
    }
    return output;
  }

  private void flush() {
    if (output != null) {
      connection.write(output);
      output = null;
    }
  }

  long getClusterMicros() {
    return 1_800_000_000_000_000L + cluster.clockOffsetMicros + loop.getNanos() / 1000;
  }

  private void onHello(Hello hello) {
    if (hello.credential().equals(cluster.secret)) {
      new Welcome(
              Hello.VERSION,
              0,
              cluster.clusterId,
              1,
              getClusterMicros(),
              cluster.commitWindowBytes,
              cluster.addresses,
              ClientIds.deriveClientId(hello.identity()),
              cluster.incarnationId)
          .writeFrame(getOutput());
    } else {
      send(
          FrameType.CONNECTION_ERROR,
          ErrorDetail.of(ErrorCode.UNAUTHENTICATED, "wrong secret")::write);
    }
  }

  private void onStat(ByteBuf body) {
    respond(
        Wire.readVarint(body),
        result -> {
          boolean isSnapshot = body.readBoolean();
          int streamCount = Wire.readLength(body);
          Wire.writeVarint(result.writeLong(5000), streamCount);
          for (int i = 0; i < streamCount; i++) {
            cluster.getState(Wire.readString(body)).write(result);
          }
          // Each branch is empty.
          result.writeZero(isSnapshot ? streamCount : 0);
        });
  }

  private void respond(long requestId, Consumer<ByteBuf> result) {
    send(
        FrameType.RESPONSE,
        response -> {
          Wire.writeVarint(response, requestId);
          result.accept(response.writeBoolean(false));
        });
  }

  private void onFollowOpen(ByteBuf body) {
    Subscription subscription = new Subscription();
    subscription.id = Wire.readVarint(body);
    subscription.stream = Wire.readString(body);
    subscription.isHeadersOnly = (body.readByte() & 1) != 0;
    StreamState state = cluster.getState(subscription.stream);
    subscription.offset =
        state.resolveStart(body.readByte(), Wire.readVarint(body), Wire.readString(body));
    subscription.recordCredit = Wire.readVarint(body);
    subscription.byteCredit = Wire.readVarint(body);
    assertThat(subscriptions.put(subscription.id, subscription)).as("reused follow_id").isNull();
    subscriptionsByStream
        .computeIfAbsent(subscription.stream, _ -> new ArrayList<>(1))
        .add(subscription);
    if (subscription.offset < state.firstOffset()) {
      end(
          subscription,
          ErrorDetail.ofTrimmed(subscription.stream, subscription.offset, state.firstOffset()));
      return;
    }
    send(
        FrameType.FOLLOW_OPENED,
        opened -> {
          Wire.writeVarint(opened, subscription.id);
          Wire.writeVarint(opened, subscription.offset);
          RecordStamp.UNKNOWN.write(opened);
          new HistoryToken(1, new byte[0], 0, RecordStamp.UNKNOWN).write(opened);
        });
    ready.add(subscription);
  }

  private void end(Subscription subscription, ErrorDetail error) {
    subscription.isEnded = true;
    send(
        FrameType.FOLLOW_ENDED,
        ended -> {
          Wire.writeVarint(ended, subscription.id);
          error.write(ended);
        });
  }

  /** Sends one record per subscription in turn. */
  private void deliver() {
    while (!ready.isEmpty() && connectionCredit > 0 && connection.isWritable()) {
      Subscription subscription = ready.removeFirst();
      List<byte[]> records = cluster.streams.getOrDefault(subscription.stream, List.of());
      if (subscription.isEnded) {
        continue;
      }
      if (subscription.offset >= records.size() && !subscription.isCaughtUp) {
        subscription.isCaughtUp = true;
        send(FrameType.FOLLOW_CAUGHT_UP, frame -> Wire.writeVarint(frame, subscription.id));
      }
      if (subscription.offset < records.size()
          && subscription.recordCredit > 0
          && subscription.byteCredit > 0) {
        byte[] data = records.get((int) subscription.offset);
        send(FrameType.RECORD, frame -> writeRecord(frame, subscription, data));
        ready.add(subscription);
      }
    }
  }

  private void writeRecord(ByteBuf frame, Subscription subscription, byte[] data) {
    int startIndex = frame.writerIndex();
    Wire.writeVarint(frame, subscription.id);
    Wire.writeVarint(frame, subscription.offset);
    frame.writeLong(2000 + subscription.offset++).writeLong(1).writeByte(1);
    Wire.writeString(frame, "sender");
    Wire.writeVarint(frame.writeByte(0), data.length);
    frame.writeBytes(data, 0, subscription.isHeadersOnly ? 0 : data.length).writeInt(0);
    cluster.sentRecordCount++;
    subscription.recordCredit--;
    subscription.byteCredit -= frame.writerIndex() - startIndex;
    connectionCredit -= frame.writerIndex() - startIndex;
  }
}
