package io.tandemlog.server.control.metadata;

import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.security.TokenAuthenticator;
import io.tandemlog.storage.NodeStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * This node's copy of the metadata. The controller's leader pushes each delta to every node. A node
 * that missed one sees a higher version in a heartbeat or a probe, and pulls from that node.
 *
 * <p>A version is published only once it is durable here, so a restart never undoes a version that
 * this node has acted on.
 */
public final class MetadataService {
  /** Asks for the changes after a version. */
  private static final MessageType<Long> METADATA_REQUEST =
      MessageType.ofLong(MessageId.METADATA_REQUEST, Lane.CONTROL);

  private static final MessageType<byte[]> METADATA_DELTA =
      MessageType.of(
          MessageId.METADATA_DELTA,
          Lane.CONTROL,
          Wire::readBytes,
          (delta, output) -> Wire.writeBytes(output, delta));

  private static final long PULL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final ControlContext context;
  private final NodeStorage storage;
  private final TokenAuthenticator authenticator;
  private final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
  private ClusterMetadata published;
  private ClusterMetadata latest;
  private boolean isSaving;
  private long nextPullNanos;

  public MetadataService(
      ControlContext context,
      NodeStorage storage,
      TokenAuthenticator authenticator,
      ClusterMetadata stored) {
    this.authenticator = authenticator;
    this.context = context;
    this.storage = storage;
    published = stored;
    latest = stored;
    authenticator.updateTokens(stored.tokens(), stored.version());
    authenticator.getPlaintextPolicy().setFormatLevel(stored.formatLevel());
    nextPullNanos = context.getNanos();
    context.messenger().register(METADATA_REQUEST, this::onRequest);
    context.messenger().register(METADATA_DELTA, this::onDelta);
  }

  public ClusterMetadata getMetadata() {
    return published;
  }

  /** Returns the newest committed metadata, which may not be durable here yet. */
  public ClusterMetadata getLatestMetadata() {
    return latest;
  }

  public long getLatestVersion() {
    return latest.version();
  }

  /** Calls {@code listener} now and after every change. */
  public void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
    listener.accept(published);
  }

  /** Notes that {@code nodeId} has {@code version}. */
  public void onVersionSeen(int nodeId, long version) {
    if (version > latest.version() && context.getNanos() - nextPullNanos >= 0) {
      nextPullNanos = context.getNanos() + PULL_INTERVAL_NANOS;
      context.counters().increment("cluster.metadata_pulled");
      context.sendMessage(nodeId, METADATA_REQUEST, latest.version());
    }
  }

  /** Adopts committed metadata, unless it is older than this node's. It never undoes a split. */
  public void offerMetadata(ClusterMetadata metadata) {
    if (metadata.version() > latest.version()) {
      latest = metadata.retainSplits(latest);
      // A revocation must not wait for the disk, which may have stalled.
      authenticator.updateTokens(metadata.tokens(), metadata.version());
      authenticator.getPlaintextPolicy().setFormatLevel(metadata.formatLevel());
      saveLatest();
    }
  }

  /** Sends the last change of {@code metadata} to the other nodes that match {@code filter}. */
  public void pushDelta(ClusterMetadata metadata, IntPredicate filter) {
    byte[] delta = metadata.encodeDelta(metadata.version() - 1);
    for (int nodeId : metadata.nodes().keySet()) {
      if (nodeId != context.nodeId() && filter.test(nodeId)) {
        sendDelta(nodeId, delta);
      }
    }
  }

  private void onRequest(int sourceId, int target, long baseVersion) {
    if (baseVersion < latest.version()) {
      sendDelta(sourceId, latest.encodeDelta(baseVersion));
    }
  }

  private void sendDelta(int nodeId, byte[] delta) {
    context.sendMessage(nodeId, METADATA_DELTA, delta);
  }

  private void onDelta(int sourceId, int target, byte[] delta) {
    // A delta can be decoded only against its base, which applyDelta does not change.
    Decoder<Optional<ClusterMetadata>> decoder =
        input -> Optional.ofNullable(latest.applyDelta(input.array()));
    decoder
        .decode(Unpooled.wrappedBuffer(delta))
        .ifPresentOrElse(this::offerMetadata, () -> onVersionSeen(sourceId, Long.MAX_VALUE));
  }

  private void saveLatest() {
    if (isSaving || latest.version() == published.version()) {
      return;
    }
    isSaving = true;
    ClusterMetadata unsaved = latest;
    boolean haveTokensChanged = !unsaved.tokens().equals(published.tokens());
    context.writeToDisk(
        () -> {
          if (haveTokensChanged) {
            // Every copy of the files from before a revocation then counts as restored.
            storage.acceptFileCopy();
          }
          return StoredMetadata.writeMetadata(storage, unsaved);
        },
        saved -> {
          isSaving = false;
          published = saved;
          listeners.forEach(listener -> listener.accept(saved));
          saveLatest();
        });
  }
}
