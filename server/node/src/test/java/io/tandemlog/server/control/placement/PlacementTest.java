package io.tandemlog.server.control.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.GenerationMode;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final int LOOP_COUNT = 3;

  private ClusterMetadata metadata = ClusterMetadata.EMPTY;
  private final Set<Integer> lostIds = new HashSet<>();
  private int moveCount;
  private int highestReplicaCount;

  @Property(tries = 60)
  void initialPlacementIsEvenAndSpansZones(
      @ForAll @IntRange(min = 1, max = 40) int nodesPerZone,
      @ForAll @IntRange(min = 1, max = 500) int partitionCount) {
    formCluster(3 * nodesPerZone, partitionCount, 3, index -> "zone-" + index / nodesPerZone);

    assertThat(getSpread(countLeaders())).isLessThanOrEqualTo(1);
    assertThat(getSpread(countReplicas())).isLessThanOrEqualTo(1);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(4);
    assertEachPartitionSpansZones(3);
    assertThat(countZones(metadata.getPlacement(MessageTargets.CONTROLLER_GROUP))).isEqualTo(3);
  }

  @Property(tries = 60)
  void unevenZonesStillGiveDistinctReplicas(
      @ForAll @IntRange(min = 1, max = 30) int nodeCount,
      @ForAll @IntRange(min = 1, max = 7) int replicaCount,
      @ForAll long seed) {
    Random random = new Random(seed);
    formCluster(nodeCount, 20, replicaCount, _ -> "zone-" + random.nextInt(random.nextInt(1, 5)));

    long zoneCount = metadata.nodes().values().stream().map(NodeRecord::getZone).distinct().count();
    int[] counts = countReplicas();
    int maxCount = ZoneRule.getMaxReplicasPerNode(20, Math.min(nodeCount, replicaCount), nodeCount);
    assertThat(Arrays.stream(counts).max().orElseThrow()).isLessThanOrEqualTo(maxCount);
    for (Placement placement : getPartitions()) {
      assertThat(placement.target().toIntArray())
          .doesNotHaveDuplicates()
          .hasSize(Math.min(nodeCount, replicaCount));
      if (countZones(placement) < Math.min(2, Math.min(zoneCount, replicaCount))) {
        String zone = requireNonNull(metadata.getNode(placement.target().getInt(0))).getZone();
        assertThat(metadata.nodes().values())
            .allMatch(node -> node.getZone().equals(zone) || counts[node.id() - 1] == maxCount);
      }
    }
  }

  @Property(tries = 40)
  void leadersAreSpreadOverLoops(
      @ForAll @IntRange(min = 3, max = 12) int nodeCount,
      @ForAll @IntRange(min = 1, max = 8) int loopCount) {
    formCluster(nodeCount, 48, 3, _ -> "");

    int[][] counts = new int[nodeCount][loopCount];
    for (Placement placement : getPartitions()) {
      counts[placement.target().getInt(0) - 1][
          MessageTargets.getLoopIndex(placement.groupId(), loopCount)]++;
    }
    // An incomplete last round is spaced for even replica counts, which can add one leader.
    int limit = Math.ceilDiv(48 / loopCount + 2, nodeCount) + (48 % nodeCount == 0 ? 0 : 1);
    assertThat(Arrays.stream(counts).flatMapToInt(Arrays::stream).max().orElseThrow())
        .isLessThanOrEqualTo(limit);
  }

  @Property(generation = GenerationMode.EXHAUSTIVE)
  void eachLoopOfThreeNodesLeadsOnePartition(@ForAll @IntRange(min = 2, max = 31) int loopCount) {
    formCluster(3, InitialPlacement.getDefaultPartitionCount(3, loopCount), 3, _ -> "");

    assertThat(getPartitions())
        .map(
            placement ->
                List.of(
                    placement.target().getInt(0),
                    MessageTargets.getLoopIndex(placement.groupId(), loopCount)))
        .hasSize(3 * loopCount)
        .doesNotHaveDuplicates();
  }

  @Property(tries = 30)
  void balancedClusterPlansNoMove(@ForAll @IntRange(min = 1, max = 60) int nodeCount) {
    formCluster(
        nodeCount, InitialPlacement.getDefaultPartitionCount(nodeCount, LOOP_COUNT), 3, _ -> "");
    settleCluster();

    assertThat(metadata.version()).isEqualTo(1);
  }

  @Property(generation = GenerationMode.EXHAUSTIVE)
  void growthIsEvenAndMovesAtMostTwiceTheNewShare(
      @ForAll @IntRange(min = 1, max = 8) int oldPerZone,
      @ForAll @IntRange(min = 1, max = 4) int newPerZone) {
    formCluster(3 * oldPerZone, 96, 3, index -> "zone-" + index % 3);
    editMetadata(
        editor ->
            IntStream.range(0, 3 * newPerZone)
                .forEach(i -> addNode(editor, "new-" + i, "zone-" + i % 3)));
    settleCluster();

    assertThat(getSpread(countReplicas())).isLessThanOrEqualTo(1);
    assertThat(getSpread(countLeaders())).isLessThanOrEqualTo(1);
    assertEachPartitionSpansZones(3);
    int newShare = 3 * newPerZone * Math.ceilDiv(96, oldPerZone + newPerZone);
    assertThat(moveCount).isLessThanOrEqualTo(2 * newShare);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(6);
  }

  @Test
  void outageOfOneNodeStartsNoSplit() {
    formCluster(5, InitialPlacement.getDefaultPartitionCount(5, LOOP_COUNT), 3, _ -> "");

    editMetadata(editor -> SplitPlanner.startSplits(editor, 4, _ -> true));

    assertThat(metadata.partitions().listPendingSplits()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 6, 1", "24, 48, 6"})
  void fewPartitionsSplitAtOnce(int nodeCount, int partitionCount, int expectedSplitCount) {
    formCluster(nodeCount, partitionCount, 3, _ -> "");

    editMetadata(editor -> SplitPlanner.startSplits(editor, 4 * nodeCount, _ -> true));
    editMetadata(editor -> SplitPlanner.startSplits(editor, 4 * nodeCount, _ -> true));

    assertThat(metadata.partitions().listPendingSplits()).hasSize(expectedSplitCount);
  }

  @Property(tries = 40)
  void grownClusterHasTheShapeOfANewOne(
      @ForAll @IntRange(min = 1, max = 4) int oldPerZone,
      @ForAll @IntRange(min = 2, max = 8) int factor,
      @ForAll boolean hasZones) {
    IntFunction<String> zones = index -> hasZones ? "zone-" + index % 3 : "";
    int nodeCount = 3 * oldPerZone * factor;
    formCluster(
        3 * oldPerZone,
        InitialPlacement.getDefaultPartitionCount(3 * oldPerZone, LOOP_COUNT),
        3,
        zones);
    addNodes(nodeCount - 3 * oldPerZone, zones);
    settleCluster();

    assertThat(metadata.partitions().getCount())
        .isEqualTo(InitialPlacement.getDefaultPartitionCount(nodeCount, LOOP_COUNT));
    assertThat(IntStream.of(SplitPlanner.classifyWidths(metadata.partitions())).max())
        .isIn(OptionalInt.of(0), OptionalInt.of(1));
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(4);
    assertThat(getSpread(countReplicas())).isLessThanOrEqualTo(1);
    assertThat(getSpread(countLeaders())).isLessThanOrEqualTo(1);
    assertEachPartitionSpansZones(hasZones ? 3 : 1);
  }

  @Test
  void growthFromThreeToTwelveNodesMovesOnlyTheNewShare() {
    formCluster(3, 48, 3, _ -> "");
    addNodes(9, _ -> "");
    settleCluster();

    assertThat(getMaxPeerCount()).isEqualTo(4);
    assertThat(moveCount).isEqualTo(9 * 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void growthByOneNodeAtATimeKeepsFewPeers(boolean hasZones) {
    formCluster(3, 48, 3, index -> hasZones ? "zone-" + index : "");
    for (int index = 3; index < 60; index++) {
      String zone = hasZones ? "zone-" + index % 3 : "";
      addNodes(1, _ -> zone);
      settleCluster();

      // With unequal zones, a new cluster has more than 4 peers too.
      if (!hasZones || (index + 1) % 3 == 0) {
        assertThat(getMaxPeerCount()).as("the peers of %d nodes", index + 1).isLessThanOrEqualTo(6);
      }
    }
    assertThat(metadata.partitions().getCount()).isEqualTo(120);
    assertThat(moveCount).isLessThan(1750);
  }

  @Test
  void shrunkClusterHasFewPeers() {
    formCluster(48, 192, 3, _ -> "");
    editMetadata(
        editor ->
            IntStream.rangeClosed(13, 48)
                .forEach(id -> editor.setNodeState(id, NodeState.REMOVING)));
    settleCluster();

    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(6);
    assertThat(getSpread(countReplicas())).isLessThanOrEqualTo(1);
  }

  @Test
  void splitsAlternateWithMovesInALargeGrowth() {
    formCluster(3, 48, 3, index -> "zone-" + index);
    addNodes(597, index -> "zone-" + index % 3);
    settleCluster();

    assertThat(metadata.partitions().getCount()).isEqualTo(1200);
    assertThat(highestReplicaCount).isEqualTo(SplitPlanner.MAX_REPLICAS_PER_NODE);
    assertThat(getMaxPeerCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"1,3,9", "3,1,6", "3,3,9", "3,8,24", "4,3,12", "12,3,24", "48,8,336", "1000,1,2000"})
  void defaultPartitionCountFollowsNodesAndLoops(int nodeCount, int loopCount, int expectedCount) {
    assertThat(InitialPlacement.getDefaultPartitionCount(nodeCount, loopCount))
        .isEqualTo(expectedCount);
  }

  @Test
  void partitionCountOfTheOperatorHoldsUntilTheDefaultRises() {
    formCluster(24, 12, 3, _ -> "");
    settleCluster();
    assertThat(metadata.partitions().getCount()).isEqualTo(12);

    addNodes(1, _ -> "");
    settleCluster();
    assertThat(metadata.partitions().getCount()).isEqualTo(50);
  }

  @Test
  void deltaCanSkipSeveralSplits() {
    formCluster(3, 2, 3, _ -> "");
    ClusterMetadata first = metadata;
    for (int parentId : new int[] {0, 2, 3}) {
      editMetadata(editor -> editor.startSplit(parentId));
      editMetadata(editor -> editor.finishSplit(parentId));
    }
    editMetadata(editor -> editor.startSplit(7));

    assertThat(metadata.partitions().getIds().toIntArray()).containsExactly(1, 6, 7, 8, 9);
    assertThat(metadata.partitions().getIdLimit()).isEqualTo(18);
    assertThat(first.applyDelta(metadata.encodeDelta(1))).isEqualTo(metadata);
    assertThat(ClusterMetadata.decode(metadata.encodeDelta(0))).isEqualTo(metadata);
  }

  @Test
  void idsDoNotDependOnTheOrderOfSplits() {
    formCluster(3, 4, 3, _ -> "");
    ClusterMetadata first = metadata;
    List<Map<Integer, HashRange>> results = new ArrayList<>();
    for (int[] parentIds : new int[][] {{0, 3, 1}, {1, 0, 3}}) {
      metadata = first;
      for (int parentId : parentIds) {
        editMetadata(editor -> editor.startSplit(parentId));
        editMetadata(editor -> editor.finishSplit(parentId));
      }
      PartitionMap partitions = metadata.partitions();
      results.add(
          partitions
              .getIds()
              .intStream()
              .boxed()
              .collect(Collectors.toMap(id -> id, partitions::getRange)));
    }

    assertThat(results.getFirst()).hasSize(7).isEqualTo(results.getLast());
  }

  @Test
  void newIdsAreAboveTheConsecutiveIdsOfDataFormat6() {
    PartitionMap uniform = PartitionMap.createUniform(4);
    List<PartitionSplit> splits =
        List.of(
            new PartitionSplit(2, 4, uniform.getRange(2), uniform.getRange(2).start() + 1, 2),
            new PartitionSplit(0, 6, uniform.getRange(0), 1, 3),
            new PartitionSplit(3, 8, uniform.getRange(3), uniform.getRange(3).start() + 1, 4));
    PartitionMap partitions = uniform.withSplits(splits).withFinishedSplits(splits);
    PartitionSplit added =
        new PartitionSplit(1, 12, uniform.getRange(1), uniform.getRange(1).start() + 1, 5);

    assertThat(partitions.computeLowerChildId(1)).isEqualTo(12);
    assertThat(partitions.computeLowerChildId(4)).isEqualTo(18);
    assertThat(partitions.withSplits(List.of(added)).computeLowerChildId(4)).isEqualTo(18);
  }

  @Test
  void nodeThatJoinsOneZoneGetsHalfOfItsReplicas() {
    formCluster(3, 48, 3, index -> "zone-" + index);
    editMetadata(editor -> addNode(editor, "new", "zone-2"));

    settleCluster();

    assertThat(countReplicas()).containsExactly(48, 48, 24, 24);
    assertThat(moveCount).isEqualTo(24);
  }

  @Test
  void controllerShrinksToThreeMembersInThreeZones() {
    formCluster(5, 6, 3, index -> "zone-" + index % 3);
    editMetadata(editor -> editor.setNodeState(5, NodeState.REMOVING));

    settleCluster();

    Placement controller = metadata.getPlacement(MessageTargets.CONTROLLER_GROUP);
    assertThat(controller.target().toIntArray()).hasSize(3);
    assertThat(countZones(controller)).isEqualTo(3);
  }

  @Test
  void successorsOfOneLeaderAreSpreadOverItsPeers() {
    formCluster(3, 48, 3, _ -> "");

    assertThat(
            countPerNode(
                placement ->
                    placement.target().getInt(0) == 1
                        ? IntStream.of(placement.target().getInt(1))
                        : IntStream.empty()))
        .containsExactly(0, 8, 8);
  }

  @Test
  void singleNodeClusterGrowsToItsReplicationFactor() {
    formCluster(1, 6, 3, _ -> "");
    editMetadata(editor -> IntStream.range(0, 2).forEach(i -> addNode(editor, "new-" + i, "")));
    settleCluster();

    assertThat(metadata.placements())
        .allSatisfy(placement -> assertThat(placement.target().toIntArray()).hasSize(3));
    assertThat(countLeaders()).containsOnly(2);
  }

  @Test
  void newDiskTakesExactlyItsPredecessorsReplicas() {
    formCluster(9, 48, 3, _ -> "");
    ClusterMetadata before = metadata;
    editMetadata(editor -> addNode(editor, "host-1", ""));
    settleCluster();

    assertThat(metadata.nodes()).containsKey(10).doesNotContainKey(2);
    for (Placement placement : before.placements()) {
      assertThat(metadata.getPlacement(placement.groupId()).target().toIntArray())
          .containsExactly(placement.target().intStream().map(id -> id == 2 ? 10 : id).toArray());
    }
  }

  @Test
  void lostNodeIsRebuiltInItsOwnZone() {
    formCluster(12, 48, 3, index -> "zone-" + index % 3);
    lostIds.add(1);
    settleCluster();

    assertThat(metadata.placements()).noneMatch(placement -> placement.isHostedBy(1));
    assertEachPartitionSpansZones(3);
    assertThat(moveCount).isEqualTo(12);
  }

  @Test
  void lostZoneIsNotRebuiltInTheOthers() {
    formCluster(6, 48, 3, index -> "zone-" + index % 3);
    lostIds.addAll(List.of(1, 4));
    settleCluster();

    assertThat(moveCount).isZero();
  }

  @Test
  void onlyNodeOfANewZoneGetsAtMostThreeTimesTheMean() {
    formCluster(48, 192, 3, index -> "zone-" + index % 2);
    editMetadata(editor -> addNode(editor, "new", ""));
    settleCluster();

    assertThat(countReplicas()[48]).isEqualTo(36);
  }

  @Test
  void onlyFounderOfAZoneGetsAtMostThreeTimesTheMean() {
    formCluster(49, 192, 3, index -> index == 48 ? "small" : "zone-" + index % 2);

    assertThat(countReplicas()[48]).isEqualTo(36);
  }

  @Test
  void lastNodeOfAZoneGetsAtMostThreeTimesTheMean() {
    formCluster(48, 192, 3, index -> "zone-" + index % 3);
    IntStream.range(1, 16).forEach(index -> lostIds.add(3 * index));
    settleCluster();

    assertThat(countReplicas()[47]).isEqualTo(36);
  }

  @Test
  void lostNodeIsRebuiltWhereTheZoneRuleCannotBeMet() {
    formCluster(49, 192, 3, index -> index == 48 ? "small" : "zone-" + index % 2);
    lostIds.add(1);
    settleCluster();

    assertThat(metadata.placements()).noneMatch(placement -> placement.isHostedBy(1));
  }

  @Test
  void nodesWithoutAZoneHoldNoReplicaBesideThreeZones() {
    formCluster(7, 48, 3, index -> index == 6 ? "" : "zone-" + index % 3);
    editMetadata(editor -> addNode(editor, "new", ""));
    settleCluster();

    assertThat(metadata.placements())
        .noneMatch(placement -> placement.isHostedBy(7) || placement.isHostedBy(8));
    assertEachPartitionSpansZones(3);
  }

  @Test
  void growthOfOneZoneNeverWeakensAPlacement() {
    formCluster(3, 48, 3, index -> "zone-" + index);
    editMetadata(
        editor -> IntStream.range(0, 15).forEach(i -> addNode(editor, "new-" + i, "zone-0")));
    settleCluster();

    assertEachPartitionSpansZones(3);
  }

  @Test
  void removedNodesAreDeletedOnceEmpty() {
    formCluster(12, 48, 3, _ -> "");
    editMetadata(
        editor ->
            IntStream.rangeClosed(1, 9).forEach(id -> editor.setNodeState(id, NodeState.REMOVING)));
    settleCluster();

    assertThat(metadata.nodes()).containsOnlyKeys(10, 11, 12);
    assertThat(countLeaders()).containsOnly(16);
    assertThat(metadata.getPlacement(MessageTargets.CONTROLLER_GROUP).target().toIntArray())
        .containsOnly(10, 11, 12);
  }

  @Test
  void replacedMemberLeavesAControllerThatHasItsSuccessorAlready() {
    formCluster(5, 6, 3, _ -> "");
    editMetadata(
        editor -> {
          addNode(editor, "host-4", "");
          editor.setNodeState(4, NodeState.REMOVING);
          editor.setTarget(MessageTargets.CONTROLLER_GROUP, IntList.of(6, 2, 3, 5));
        });
    settleCluster();

    assertThat(metadata.nodes()).containsOnlyKeys(1, 2, 3, 6);
  }

  @Test
  void deltaIsSmallAndAppliesOnlyToItsBaseOrLater() {
    formCluster(1000, 4000, 3, index -> "zone-" + index % 3);
    ClusterMetadata first = metadata;
    editMetadata(editor -> editor.setNodeState(7, NodeState.DRAINING_LEADERS));
    editMetadata(editor -> editor.setNodeState(8, NodeState.DRAINING_LEADERS));

    assertThat(metadata.encodeDelta(2)).hasSizeLessThan(256);
    assertThat(first.applyDelta(metadata.encodeDelta(2))).isNull();
    assertThat(first.applyDelta(metadata.encodeDelta(1))).isEqualTo(metadata);
    assertThat(metadata.applyDelta(first.encodeDelta(0))).isSameAs(metadata);
    assertThat(ClusterMetadata.decode(metadata.encodeDelta(0))).isEqualTo(metadata);
  }

  private void formCluster(
      int nodeCount, int partitionCount, int replicaCount, IntFunction<String> zones) {
    List<NodeDescription> initialVoters =
        IntStream.range(0, nodeCount)
            .mapToObj(i -> new NodeDescription(i, "host-" + i, zones.apply(i)))
            .toList();
    metadata =
        InitialPlacement.createMetadata(
            1,
            initialVoters,
            PartitionMap.createUniform(partitionCount),
            replicaCount,
            LOOP_COUNT,
            FormatLevel.RELEASE_0_3_1);
    moveCount = 0;
  }

  private static void addNode(MetadataEditor editor, String address, String zone) {
    int nodeId = editor.getResult().nextNodeId();
    NodeDescription description = new NodeDescription(-nodeId, address, zone);
    editor.addNode(description);
    editor.confirmNode(nodeId, description);
  }

  private void addNodes(int count, IntFunction<String> zones) {
    int firstId = metadata.nextNodeId();
    editMetadata(
        editor ->
            IntStream.range(0, count)
                .forEach(i -> addNode(editor, "new-" + (firstId + i), zones.apply(i))));
  }

  /** Applies the edit through its delta, as every node does. */
  private void editMetadata(Consumer<MetadataEditor> edit) {
    MetadataEditor editor = new MetadataEditor(metadata);
    edit.accept(editor);
    metadata =
        requireNonNull(metadata.applyDelta(editor.getResult().encodeDelta(metadata.version())));
    assertThat(metadata).isEqualTo(editor.getResult());
  }

  /** Plans and finishes moves until none is left, and checks the rate limit on the way. */
  private void settleCluster() {
    NodeHealth health =
        new NodeHealth() {
          @Override
          public boolean isUp(int nodeId) {
            return !isLost(nodeId) && !metadata.isRetired(nodeId);
          }

          @Override
          public boolean isLost(int nodeId) {
            return lostIds.contains(nodeId);
          }
        };
    long firstVersion = metadata.version();
    for (long version = 0; version != metadata.version(); ) {
      version = metadata.version();
      assertThat(version).as("planning converges").isLessThan(firstVersion + 500);
      editMetadata(editor -> Rebalancer.planMoves(editor, health));
      int[] addingReplicaCounts = countPerNode(placement -> placement.addingReplicas().intStream());
      assertThat(Arrays.stream(addingReplicaCounts).max().orElseThrow())
          .isLessThanOrEqualTo(Rebalancer.MAX_ARRIVING_PER_NODE);
      moveCount += Arrays.stream(addingReplicaCounts).sum();
      highestReplicaCount =
          Math.max(highestReplicaCount, Arrays.stream(countReplicas()).max().orElseThrow());
      editMetadata(
          editor -> {
            metadata
                .placements()
                .forEach(placement -> editor.finishMove(placement.groupId(), placement.version()));
            metadata
                .partitions()
                .listPendingSplits()
                .forEach(split -> editor.finishSplit(split.parentId()));
            editor.deleteDrainedNodes();
          });
    }
  }

  private List<Placement> getPartitions() {
    return metadata.listPartitionPlacements();
  }

  private int[] countLeaders() {
    return countPerNode(placement -> IntStream.of(placement.target().getInt(0)));
  }

  private int[] countReplicas() {
    return countPerNode(Placement::streamHosts);
  }

  private int[] countPerNode(Function<Placement, IntStream> nodeIds) {
    int[] counts = new int[metadata.nextNodeId()];
    getPartitions().stream().flatMapToInt(nodeIds).forEach(nodeId -> counts[nodeId]++);
    return metadata.nodes().keySet().stream().mapToInt(nodeId -> counts[nodeId]).toArray();
  }

  private long getMaxPeerCount() {
    return metadata.nodes().keySet().stream()
        .mapToLong(
            id ->
                getPartitions().stream()
                        .filter(placement -> placement.isHostedBy(id))
                        .flatMapToInt(Placement::streamHosts)
                        .distinct()
                        .count()
                    - 1)
        .max()
        .orElseThrow();
  }

  private void assertEachPartitionSpansZones(int zoneCount) {
    assertThat(getPartitions()).allMatch(placement -> countZones(placement) == zoneCount);
  }

  private long countZones(Placement placement) {
    return placement
        .streamHosts()
        .mapToObj(id -> metadata.nodes().get(id).getZone())
        .distinct()
        .count();
  }

  private static int getSpread(int[] counts) {
    IntSummaryStatistics statistics = Arrays.stream(counts).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }
}
