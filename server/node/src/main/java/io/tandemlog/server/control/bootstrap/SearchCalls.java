package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.session.LinkListener;
import io.tandemlog.server.session.SessionLayer;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of a {@link MemberSearch} without a second connection to any member. A request
 * uses the member's session if there is one, and otherwise takes turns with that session's dials.
 */
final class SearchCalls implements LinkListener {
  private final ControlContext context;
  private final NodeServices services;
  private final SessionLayer sessions;
  private final Map<Integer, MemberCall> callsByNode = new HashMap<>();

  /** The addresses whose node did not understand the last request. */
  private final SortedSet<String> incompatibleAddresses = new TreeSet<>();

  SearchCalls(ControlContext context, NodeServices services, SessionLayer sessions) {
    this.context = context;
    this.services = services;
    this.sessions = sessions;
    sessions.addLinkListener(this);
  }

  /**
   * Calls {@code onFinished} once, with the answer or with null.
   *
   * @param nodeId the member at {@code address}, which has no unfinished call, or {@code NO_NODE}
   */
  void startCall(
      String address,
      int nodeId,
      Announcement request,
      Consumer<@Nullable Announcement> onFinished) {
    incompatibleAddresses.remove(address);
    if (nodeId == ClusterView.NO_NODE) {
      openConnection(address, request, onFinished);
      return;
    }
    MemberCall call = new MemberCall(nodeId, request, onFinished);
    callsByNode.put(nodeId, call);
    context
        .loop()
        .schedule(TimeUnit.SECONDS.toNanos(AdminCall.TIMEOUT_SECONDS), () -> call.finishCall(null));
    if (sessions.isConnected(nodeId)) {
      call.useSession();
    } else {
      sessions.suspendDials(nodeId, () -> call.useOwnConnection(address));
    }
  }

  /** Returns an address at which the last call found a node of another release, or null. */
  @Nullable String findIncompatibleAddress() {
    return incompatibleAddresses.isEmpty() ? null : incompatibleAddresses.first();
  }

  void onAnswer(int sourceId, SearchMessage answer) {
    MemberCall call = callsByNode.get(sourceId);
    if (call != null && call.id == answer.callId()) {
      call.finishCall(answer.announcement());
    }
  }

  @Override
  public void onConnected(int nodeId, String advertisedAddress) {
    MemberCall call = callsByNode.get(nodeId);
    if (call != null) {
      call.useSession();
    }
  }

  @Override
  public void onDisconnected(int nodeId, Cause cause) {
    MemberCall call = callsByNode.get(nodeId);
    if (call != null && call.usesSession) {
      call.finishCall(null);
    }
  }

  private AdminCall openConnection(
      String address, Announcement request, Consumer<@Nullable Announcement> onFinished) {
    return AdminCall.startCall(
        services,
        address,
        JoinProtocol.SEARCH,
        request.encode(),
        answer -> onFinished.accept(Announcement.decode(answer)),
        error -> {
          if (error.code() == ErrorCode.INVALID_REQUEST) {
            incompatibleAddresses.add(address);
          }
          onFinished.accept(null);
        });
  }

  private final class MemberCall {
    final long id = context.loop().getRandom().nextLong();
    boolean usesSession;

    private final int nodeId;
    private final Announcement request;
    private final Consumer<@Nullable Announcement> onFinished;
    private @Nullable AdminCall ownConnection;

    MemberCall(int nodeId, Announcement request, Consumer<@Nullable Announcement> onFinished) {
      this.nodeId = nodeId;
      this.request = request;
      this.onFinished = onFinished;
    }

    void useOwnConnection(String address) {
      if (!usesSession && equals(callsByNode.get(nodeId))) {
        ownConnection = openConnection(address, request, this::finishCall);
      }
    }

    void useSession() {
      closeOwnConnection();
      usesSession = true;
      context.sendMessage(nodeId, SearchMessage.TYPE, new SearchMessage(id, false, request));
    }

    void finishCall(@Nullable Announcement answer) {
      if (callsByNode.remove(nodeId, this)) {
        closeOwnConnection();
        sessions.resumeDials(nodeId);
        onFinished.accept(answer);
      }
    }

    private void closeOwnConnection() {
      if (ownConnection != null) {
        ownConnection.cancel();
      }
    }
  }
}
