package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Reassembly;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Messenger;
import org.jspecify.annotations.Nullable;

/**
 * One lane of one link, at the receiver. It validates frames, posts their messages to the target
 * loops, and computes the credit that those loops have freed.
 */
final class InboundLane {
  private final SessionShard shard;
  private final int nodeId;
  private final int windowBytes;
  private final ReassemblyBudget reassemblyBudget;
  private final Runnable creditListener;

  /** The bytes posted to each loop for which it has not been asked to report. */
  private final int[] unreportedBytesByLoop;

  /** The credit that the sender still has, counting the frames that have arrived. */
  private long senderCreditBytes;

  /** The posted bytes that no loop has reported as handled, counted once for each target loop. */
  private long unhandledBytes;

  private @Nullable ByteBuf partialMessage;

  /** Exists while {@code partialMessage} is the start of a message above the lane window. */
  private ReassemblyBudget.@Nullable Reservation reservation;

  private boolean isGranted;
  private boolean isGrantDue;

  /**
   * {@code creditListener} is called when {@link #takeCredit} or {@link #takeGrant} has something
   * to return.
   */
  InboundLane(
      SessionShard shard,
      int nodeId,
      Lane lane,
      ReassemblyBudget reassemblyBudget,
      Runnable creditListener) {
    this.reassemblyBudget = reassemblyBudget;
    this.shard = shard;
    this.nodeId = nodeId;
    this.windowBytes = PeerFrames.getWindowBytes(lane, shard.layer.settings.laneWindowBytes());
    this.creditListener = creditListener;
    this.unreportedBytesByLoop = new int[shard.loopCount];
    this.senderCreditBytes = windowBytes;
  }

  void receiveMessages(ByteBuf body) {
    chargeCredit(body);
    postMessages(body);
    announceCredit();
  }

  /** A fragment's credit is returned at once, because a message may exceed the window. */
  void receiveFragment(ByteBuf body) {
    chargeCredit(body);
    ByteBuf firstFragment = partialMessage == null ? body : partialMessage;
    int messageBytes = readMessageBytes(firstFragment, firstFragment.readerIndex());
    if (PeerFrames.isLongWrite(firstFragment, firstFragment.readerIndex())) {
      shard.layer.recordLongFragment(shard.loop.getNanos());
    }
    if (messageBytes > shard.layer.settings.laneWindowBytes()) {
      admitLargeFragment(messageBytes);
    }
    ByteBuf message =
        Reassembly.append(shard.loop.getAllocator(), partialMessage, body, messageBytes);
    partialMessage = message;
    if (body.isReadable()) {
      throw new MalformedFrameException(
          "FRAGMENT frame extends " + body.readableBytes() + " bytes past its message");
    }
    if (message.readableBytes() == messageBytes) {
      for (int mask = readLoopMask(message, message.readerIndex()); mask != 0; mask &= mask - 1) {
        int loopIndex = Integer.numberOfTrailingZeros(mask);
        InboundBatch batch = shard.sorter.shareMessage(loopIndex, nodeId, message);
        recordPosted(batch, loopIndex, messageBytes);
        handOverReservation(batch, loopIndex);
      }
      releasePartialMessage();
    }
    announceCredit();
  }

  /** Returns the credit to send now, or 0. */
  int takeCredit() {
    int creditBytes = computeReturnableCredit();
    senderCreditBytes += creditBytes;
    return creditBytes;
  }

  void releasePartialMessage() {
    if (partialMessage != null) {
      partialMessage.release();
      partialMessage = null;
    }
    if (reservation != null) {
      reservation.releaseBytes(shard);
      reservation = null;
    }
  }

  /** Returns whether to send a GRANT now. */
  boolean takeGrant() {
    boolean wasDue = isGrantDue;
    isGrantDue = false;
    return wasDue;
  }

  boolean hasReservation() {
    return reservation != null;
  }

  private void admitLargeFragment(int messageBytes) {
    if (partialMessage == null) {
      isGranted = false;
      reservation = reassemblyBudget.reserveBytes(shard, messageBytes, this::onGranted);
    } else if (!isGranted) {
      throw new MalformedFrameException(
          "FRAGMENT frame continues a message of " + messageBytes + " bytes without a GRANT");
    } else if (partialMessage.capacity() < messageBytes) {
      partialMessage.capacity(messageBytes);
    }
  }

  private void onGranted() {
    isGranted = true;
    isGrantDue = true;
    creditListener.run();
  }

  /** The message keeps its memory until a target loop handles it. */
  private void handOverReservation(InboundBatch batch, int loopIndex) {
    ReassemblyBudget.Reservation granted = reservation;
    if (granted != null) {
      reservation = null;
      batch.addDeliveryCallback(() -> granted.releaseBytes(shard.layer.getShard(loopIndex)));
    }
  }

  private void chargeCredit(ByteBuf body) {
    if (body.readableBytes() > senderCreditBytes) {
      throw new MalformedFrameException(
          "frame of "
              + body.readableBytes()
              + " bytes exceeds the lane's credit of "
              + senderCreditBytes);
    }
    senderCreditBytes -= body.readableBytes();
  }

  private int computeReturnableCredit() {
    long creditBytes = windowBytes - unhandledBytes - senderCreditBytes;
    return creditBytes >= windowBytes / 4 ? (int) creditBytes : 0;
  }

  private void announceCredit() {
    if (computeReturnableCredit() > 0) {
      creditListener.run();
    }
  }

  private void postMessages(ByteBuf messages) {

    for (int index = messages.readerIndex(); index < messages.writerIndex(); ) {
      int messageBytes = readMessageBytes(messages, index);
      if (messageBytes > messages.writerIndex() - index) {
        throw new MalformedFrameException(
            "message of " + messageBytes + " bytes extends past its frame");
      }
      for (int mask = readLoopMask(messages, index); mask != 0; mask &= mask - 1) {
        int loopIndex = Integer.numberOfTrailingZeros(mask);
        InboundBatch batch = shard.sorter.copyMessage(loopIndex, nodeId, messages, index);
        recordPosted(batch, loopIndex, messageBytes);
      }
      index += messageBytes;
    }
  }

  private int readLoopMask(ByteBuf messages, int index) {
    return PeerFrames.getLoopMask(
        messages.getInt(index + PeerFrames.MESSAGE_TARGET_OFFSET), shard.loopCount);
  }

  private void recordPosted(InboundBatch batch, int loopIndex, int bytes) {
    unhandledBytes += bytes;
    int postedBytes = unreportedBytesByLoop[loopIndex] + bytes;
    // All loops together withhold under a quarter of the window, so the sender cannot deadlock.
    if (postedBytes < windowBytes / (4 * shard.loopCount)) {
      unreportedBytesByLoop[loopIndex] = postedBytes;
    } else {
      unreportedBytesByLoop[loopIndex] = 0;
      batch.addDeliveryCallback(() -> reportFromTargetLoop(loopIndex, postedBytes));
    }
  }

  private static int readMessageBytes(ByteBuf messages, int index) {
    if (messages.writerIndex() - index < PeerFrames.MESSAGE_HEADER_BYTES) {
      throw new MalformedFrameException("frame ends inside a message header");
    }
    long bodyBytes = messages.getUnsignedInt(index);
    if (bodyBytes > Messenger.MAX_MESSAGE_BYTES) {
      throw new MalformedFrameException(
          "message body has " + bodyBytes + " bytes, the limit is " + Messenger.MAX_MESSAGE_BYTES);
    }
    return PeerFrames.getMessageBytes(messages, index);
  }

  private void reportFromTargetLoop(int loopIndex, int handledBytes) {
    shard
        .layer
        .getShard(loopIndex)
        .mailboxes
        .post(
            shard.loop.getIndex(),
            () -> {
              unhandledBytes -= handledBytes;
              announceCredit();
            });
  }
}
