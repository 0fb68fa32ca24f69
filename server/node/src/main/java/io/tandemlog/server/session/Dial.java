package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.session.LinkListener.Cause;
import org.jspecify.annotations.Nullable;

/** One attempt to reach a peer, from connect to the answer to its HELLO. It has one outcome. */
final class Dial implements NodeConnector.Caller {
  /** A later close is the transport's own timeout, which is no evidence of a dead process. */
  private static final long MAX_REFUSAL_NANOS = 1_000_000_000;

  private static final int EXTENDED_TIMEOUT_FACTOR = 4;

  private final SessionShard shard;
  private final long startNanos;
  private final PeerHandshake handshake;
  private final Outcome outcome;
  private @Nullable Connection connection;
  private Runnable cancelConnect = () -> {};
  private boolean isFinished;
  private boolean isTimeoutExtended;
  private boolean hasErrorAnswer;
  private @Nullable ErrorDetail error;

  /** Creates the dial and starts its timeout. The caller then opens its connection or tunnel. */
  Dial(SessionShard shard, PeerHandshake handshake, Outcome outcome) {
    this.shard = shard;
    this.startNanos = shard.loop.getNanos();
    this.handshake = handshake;
    this.outcome = outcome;
    shard.loop.schedule(getTimeoutNanos(), this::checkTimeout);
  }

  /**
   * Dials directly. Once the connection is open, the answer may take longer: the link works, and
   * another dial or a relay would only add load to a node that is starting or overloaded.
   */
  void connect(String address) {
    isTimeoutExtended = true;
    NodeConnector.connect(shard.loop, address, shard.layer.authenticator, this);
  }

  /** Returns whether the remote process answered with an error, so the link itself works. */
  boolean hasErrorAnswer() {
    return hasErrorAnswer;
  }

  /** Returns the CONNECTION_ERROR that has ended the dial, or null. */
  @Nullable ErrorDetail getError() {
    return error;
  }

  boolean hasOpened() {
    return connection != null;
  }

  boolean isFinished() {
    return isFinished;
  }

  PeerHandshake getHandshake() {
    return handshake;
  }

  /** Ends the dial without an outcome. */
  void cancel() {
    isFinished = true;
    if (connection != null) {
      connection.close();
    } else {
      cancelConnect.run();
    }
  }

  @Override
  public void onConnecting(Runnable cancel) {
    connection = null;
    cancelConnect = cancel;
  }

  @Override
  public void onOpen(Connection opened) {
    if (isFinished) {
      opened.close();
      return;
    }
    connection = opened;
    opened.setProbing(true);
  }

  @Override
  public void sendHello(String credential) {
    if (isFinished) {
      return;
    }
    Connection opened = requireNonNull(connection);
    ByteBuf output = shard.loop.getAllocator().buffer();
    handshake
        .toHello(shard.layer.identity.cluster(), credential, handshake.getPaddingBytes(opened))
        .writeFrame(output);
    opened.write(output);
  }

  @Override
  public void onRefused(ErrorDetail refusal) {
    hasErrorAnswer = true;
    error = refusal;
    fail(Cause.REFUSED, refusal.message());
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    switch (frameType) {
      case PeerFrames.ACCEPT -> {
        PeerHandshake answer = PeerHandshake.read(body);
        PeerRefusal refusal = shard.layer.getRules().findRefusal(answer);
        if (answer.sourceNodeId() != handshake.targetNodeId()
            || answer.targetNodeId() != handshake.sourceNodeId()) {
          fail(Cause.REFUSED, "node " + answer.sourceNodeId() + " answered");
        } else if (refusal != null) {
          hasErrorAnswer = true;
          fail(Cause.REFUSED, refusal.getDescription());
        } else {
          isFinished = true;
          outcome.onAccepted(requireNonNull(connection), answer);
        }
      }
      case PeerFrames.DECLINE -> {
        cancel();
        outcome.onDeclined();
      }
      case PeerFrames.REFUSE -> {
        PeerRefusal refusal = PeerRefusal.read(body);
        hasErrorAnswer = true;
        shard.reportRefusal(handshake.targetNodeId(), refusal);
        fail(Cause.REFUSED, refusal.getDescription());
      }
      case FrameType.CONNECTION_ERROR -> onRefused(ErrorDetail.read(body));
      default ->
          throw new MalformedFrameException("frame type " + frameType + " does not answer HELLO");
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    fail(Cause.REFUSED, description);
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {
    boolean isLate = shard.loop.getNanos() - startNanos > MAX_REFUSAL_NANOS;
    fail(isLate ? Cause.TIMED_OUT : Cause.REFUSED, reason);
  }

  private long getTimeoutNanos() {
    return shard.layer.settings.handshakeTimeout().toNanos()
        + shard.layer.getTimeoutExtensionNanos();
  }

  private void checkTimeout() {
    if (isTimeoutExtended && hasOpened() && !isFinished) {
      isTimeoutExtended = false;
      shard.loop.schedule((EXTENDED_TIMEOUT_FACTOR - 1) * getTimeoutNanos(), this::checkTimeout);
    } else {
      fail(Cause.TIMED_OUT, "the handshake timed out");
    }
  }

  private void fail(Cause cause, String reason) {
    if (!isFinished) {
      cancel();
      outcome.onFailed(cause, reason);
    }
  }

  /** Receives the result of a dial. */
  interface Outcome {
    void onAccepted(Connection connection, PeerHandshake answer);

    /** The intended node answered, and prefers another connection. */
    void onDeclined();

    void onFailed(Cause cause, String reason);
  }

  /** Receives the result of a dial that only tests a path, and so keeps no connection. */
  interface ProbeOutcome extends Outcome {
    /** The intended node accepted or declined. */
    void onAnswered();

    @Override
    default void onAccepted(Connection connection, PeerHandshake answer) {
      connection.close();
      onAnswered();
    }

    @Override
    default void onDeclined() {
      onAnswered();
    }
  }
}
