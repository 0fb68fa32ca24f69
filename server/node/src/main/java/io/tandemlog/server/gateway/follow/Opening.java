package io.tandemlog.server.gateway.follow;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.FollowMessages.SubscribeResult;
import io.tandemlog.server.messages.FollowMessages.Tail;
import io.tandemlog.server.messages.StartFollow;
import io.tandemlog.server.messages.UpstreamRequest;
import org.jspecify.annotations.Nullable;

/** A follow from its FOLLOW_OPEN until the stream's leader has resolved its start. */
final class Opening {
  final Follow follow;
  final StartFollow start;

  Opening(Follow follow, StartFollow start) {
    this.follow = follow;
    this.start = start;
  }

  /**
   * Returns the position that a batch of subscriptions can confirm, or null if the follow needs
   * {@link #requestStart}.
   */
  @Nullable HistoryToken findResumedPosition() {
    HistoryToken history = start.history();
    boolean isPlainResumption = start.isResumed() && !start.needsTail() && !start.acceptsTrimmed();
    return isPlainResumption && history != null && history.getEndOffset() == start.startValue()
        ? history
        : null;
  }

  /** Handles the answer to {@link #findResumedPosition}, which is from the follow's timeline. */
  void onSubscribed(SubscribeResult result, boolean isEpochAccepted) {
    if (follow.getPhase() == Follow.Phase.ENDED) {
      return;
    } else if (!isEpochAccepted || !result.isPositionCurrent()) {
      follow.owner.service.context.counters().increment("follow.position_unconfirmed");
      requestStart();
      return;
    }
    HistoryToken position = requireNonNull(start.history());
    openFollow(
        new StartFollow.Result(
            position.getEndOffset(), position.getStamp(), position, result.tail()));
    follow.owner.advanceFollow(follow);
  }

  void requestStart() {
    follow.owner.submitRequest(follow, new StartRequest(requireNonNull(follow.subscription)));
  }

  private void openFollow(StartFollow.Result result) {
    requireNonNull(follow.subscription).updateTail(result.tail());
    follow.nextOffset = result.offset();
    follow.setPhase(Follow.Phase.IDLE);
    ByteBuf frame = follow.owner.output.beginFrame(FrameType.FOLLOW_OPENED);
    Wire.writeVarint(frame, follow.id);
    result.writeOpened(frame);
    follow.owner.output.endFrame();
  }

  /** Resolves the start at the stream's leader. */
  final class StartRequest extends UpstreamRequest<StartFollow, StartFollow.Result> {
    private final Subscription subscription;

    /** The first tail that the gateway has known since it made this request. */
    private long firstTailOffset;

    private StartRequest(Subscription subscription) {
      super(subscription.partitionId, StartFollow.TYPE);
      this.subscription = subscription;
      firstTailOffset = subscription.tailOffset;
    }

    void recordTail() {
      if (firstTailOffset == Subscription.UNKNOWN_TAIL) {
        firstTailOffset = subscription.tailOffset;
      }
    }

    @Override
    protected StartFollow createBody() {
      return start;
    }

    @Override
    protected void onError(ErrorDetail error) {
      follow.owner.completeRequest(follow);
      follow.owner.end(follow, error);
    }

    @Override
    protected void onResult(StartFollow.Result result) {
      Tail tail = result.tail();
      follow.owner.completeRequest(follow);
      if (follow.owner.service.acceptHistory(subscription, tail.timelineId(), tail.epoch())) {
        openFollow(result);
        // A busy stream's result waits for its pending writes, and so arrives after all the others.
        recordTail();
        follow.owner.advanceFollow(
            follow, /* isUrgent= */ subscription.tailOffset > firstTailOffset);
      } else if (follow.getPhase() != Follow.Phase.ENDED) {
        requestStart();
      }
    }
  }
}
