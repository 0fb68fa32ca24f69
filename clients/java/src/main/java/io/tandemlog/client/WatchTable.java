package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a client's name watches open on its current connection. Runs on the loop. */
final class WatchTable {
  private static final Logger LOG = LoggerFactory.getLogger(WatchTable.class);
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientContext context;
  private final GatewayConnection gateway;
  private final Set<NameWatch> watches = new LinkedHashSet<>();
  private final Map<Long, NameWatch> watchesById = new HashMap<>();
  private long lastId;

  WatchTable(ClientContext context, GatewayConnection gateway) {
    this.context = context;
    this.gateway = gateway;
  }

  void addWatch(NameWatch watch) {
    watches.add(watch);
    sendOpen(watch);
  }

  void removeWatch(NameWatch watch) {
    watches.remove(watch);
    sendClose(watch);
  }

  void reopenWatch(NameWatch watch) {
    sendClose(watch);
    sendOpen(watch);
  }

  void onConnected() {
    watches.forEach(this::sendOpen);
  }

  void onDisconnected() {
    watchesById.clear();
    watches.forEach(watch -> watch.id = 0);
  }

  /** Ignores the frames that were in transit when their watch was closed. */
  void onFrame(int frameType, ByteBuf body) {
    NameWatch watch = watchesById.get(Wire.readVarint(body));
    if (watch != null && frameType == FrameType.WATCH_NAMES) {
      watch.onNames(body);
    } else if (watch != null) {
      onEnded(watch, ErrorDetail.read(body));
    }
  }

  void endAll(TandemException reason) {
    List.copyOf(watches).forEach(watch -> failWatch(watch, reason));
  }

  private void onEnded(NameWatch watch, ErrorDetail error) {
    watchesById.remove(watch.id);
    watch.id = 0;
    if (error.code().isRetryable()) {
      LOG.warn("prefix \"{}\" is refused and will be retried: {}", watch.prefix, error.message());
      context.loop.schedule(REFUSAL_DELAY_NANOS, () -> sendOpen(watch));
    } else {
      failWatch(watch, TandemException.ofFailure(error));
    }
  }

  private void failWatch(NameWatch watch, TandemException reason) {
    removeWatch(watch);
    watch.listener.onWatchFailed(reason);
  }

  private void sendOpen(NameWatch watch) {
    if (watch.id == 0 && gateway.isReady() && watches.contains(watch)) {
      watch.id = ++lastId;
      watchesById.put(watch.id, watch);
      ByteBuf output = gateway.getOutput();
      int startIndex = Wire.beginFrame(output, FrameType.WATCH_OPEN);
      Wire.writeVarint(output, watch.id);
      watch.writeOpen(output);
      Wire.endFrame(output, startIndex);
    }
  }

  private void sendClose(NameWatch watch) {
    if (watchesById.remove(watch.id) != null) {
      gateway.sendVarints(FrameType.WATCH_CLOSE, watch.id);
      watch.id = 0;
    }
  }
}
