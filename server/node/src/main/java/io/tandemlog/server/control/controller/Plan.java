package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.SplitHistory;
import io.tandemlog.server.control.placement.Rebalancer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The controller's next log entry, which a worker computes from immutable inputs. */
final class Plan {
  private final HealthSnapshot health;
  private final byte @Nullable [] deltaWithMoves;
  private final byte @Nullable [] deltaWithoutMoves;

  /**
   * Everything that a plan depends on.
   *
   * @param base the controller's metadata
   * @param known this node's copy of the metadata, or null if it need not be compared with {@code
   *     base}
   * @param edits the requested changes
   */
  record Inputs(
      ClusterMetadata base,
      @Nullable ClusterMetadata known,
      List<Consumer<MetadataEditor>> edits,
      HealthSnapshot health) {}

  private Plan(
      HealthSnapshot health,
      byte @Nullable [] deltaWithMoves,
      byte @Nullable [] deltaWithoutMoves) {
    this.health = health;
    this.deltaWithMoves = deltaWithMoves;
    this.deltaWithoutMoves = deltaWithoutMoves;
  }

  static Plan computePlan(Inputs inputs) {
    byte[] lostChanges = encodeLostChanges(inputs.base(), inputs.known());
    if (lostChanges != null) {
      return new Plan(inputs.health(), lostChanges, lostChanges);
    }
    MetadataEditor editor = new MetadataEditor(inputs.base());
    inputs.edits().forEach(edit -> edit.accept(editor));
    byte[] deltaWithoutMoves = encodeChanges(inputs.base(), editor.getResult());
    Rebalancer.planMoves(editor, inputs.health());
    editor.deleteDrainedNodes();
    editor.updateCountedNodes(inputs.health()::isUp);
    return new Plan(
        inputs.health(), encodeChanges(inputs.base(), editor.getResult()), deltaWithoutMoves);
  }

  /**
   * Returns the delta to log, or null if nothing changes. Moves that were planned for another
   * health are omitted. The requested changes do not depend on it, so unstable nodes cannot delay
   * them.
   */
  byte @Nullable [] getDelta(HealthSnapshot currentHealth) {
    return health.equals(currentHealth) ? deltaWithMoves : deltaWithoutMoves;
  }

  /**
   * A controller that restarted without a majority can lack committed versions that nodes have
   * stored. It then logs this node's whole copy, as a new version. After a fork, that copy can be
   * the rejected side's, whose retention rules would delete records of the selected side.
   */
  private static byte @Nullable [] encodeLostChanges(
      ClusterMetadata base, @Nullable ClusterMetadata known) {
    if (known == null
        || known.version() < base.version()
        || Arrays.equals(known.encodeDelta(0), base.encodeDelta(0))) {
      return null;
    }
    MetadataEditor editor = new MetadataEditor(known);
    editor.resolveRetentionFork(base.retention());
    editor.addSplits(SplitHistory.of(base.partitions()));
    return editor.getResult().encodeDelta(0);
  }

  private static byte @Nullable [] encodeChanges(ClusterMetadata base, ClusterMetadata next) {
    return next.version() == base.version() ? null : next.encodeDelta(base.version());
  }
}
