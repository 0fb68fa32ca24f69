package io.tandemlog.server.session;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.session.LinkListener.Cause;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state of all of a node's sessions, as known to loop 0, which owns it. */
final class LinkTable {
  private final Int2ObjectOpenHashMap<LinkState> statesByNode = new Int2ObjectOpenHashMap<>();
  private final IntArrayList directNodeIds = new IntArrayList();
  private final List<LinkListener> listeners = new ArrayList<>();

  void addListener(LinkListener listener) {
    listeners.add(listener);
  }

  boolean isConnected(int nodeId) {
    LinkState state = statesByNode.get(nodeId);
    return state != null && state.isConnected;
  }

  boolean isRelayed(int nodeId) {
    LinkState state = statesByNode.get(nodeId);
    return state != null && state.isConnected && state.isRelayed;
  }

  int countSessions(boolean isRelayed) {
    return isRelayed
        ? (int) statesByNode.values().stream().filter(LinkState::isConnected).count()
            - directNodeIds.size()
        : directNodeIds.size();
  }

  long getLastHeardNanos(int nodeId) {
    LinkState state = statesByNode.get(nodeId);
    return state == null ? Long.MIN_VALUE : state.detector.getLastHeardNanos();
  }

  OptionalLong findLastTransferNanos(int nodeId) {
    LinkState state = statesByNode.get(nodeId);
    return state == null
        ? OptionalLong.empty()
        : OptionalLong.of(state.detector.getLastTransferNanos());
  }

  /** Returns up to {@code maxCount} random, directly connected nodes other than the target. */
  IntList selectRelays(int targetNodeId, int maxCount, RandomGenerator random) {
    IntList candidateIds = new IntArrayList(directNodeIds);
    candidateIds.rem(targetNodeId);
    IntList selectedIds = new IntArrayList();
    while (selectedIds.size() < maxCount && !candidateIds.isEmpty()) {
      selectedIds.add(candidateIds.removeInt(random.nextInt(candidateIds.size())));
    }
    return selectedIds;
  }

  void markConnected(int nodeId, String address, boolean isRelayed, SilenceDetector detector) {
    statesByNode.put(nodeId, new LinkState(true, isRelayed, detector));
    if (!isRelayed) {
      directNodeIds.add(nodeId);
    }
    listeners.forEach(listener -> listener.onConnected(nodeId, address));
  }

  void markDisconnected(int nodeId, Cause cause) {
    LinkState state = statesByNode.get(nodeId);
    if (state != null && state.isConnected) {
      statesByNode.put(nodeId, new LinkState(false, false, state.detector));
      directNodeIds.rem(nodeId);
    }
    listeners.forEach(listener -> listener.onDisconnected(nodeId, cause));
  }

  void reportRefusal(int nodeId, String address, PeerRefusal refusal) {
    listeners.forEach(listener -> listener.onRefused(nodeId, address, refusal));
  }

  void reportDialFailure(int nodeId, String address, @Nullable ErrorDetail error) {
    listeners.forEach(listener -> listener.onDialFailed(nodeId, address, error));
  }

  void reportMisdirectedDial(PeerHandshake handshake) {
    listeners.forEach(
        listener ->
            listener.onMisdirectedDial(handshake.sourceNodeId(), handshake.advertisedAddress()));
  }

  void forgetNode(int nodeId) {
    statesByNode.remove(nodeId);
    directNodeIds.rem(nodeId);
  }

  private record LinkState(boolean isConnected, boolean isRelayed, SilenceDetector detector) {}
}
