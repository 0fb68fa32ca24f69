package io.tandemlog.server.replication.store;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.replication.state.GroupCheckpoint;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import io.tandemlog.storage.StoreDamageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what is intact in a damaged store to a new one. A group is copied whole or marked as lost,
 * and {@code LostReplicas} then rebuilds it. Every method blocks.
 */
public record StoreSalvage(KeyValueReader source, KeyValueStore target) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreSalvage.class);

  /** Copies the node's values outside replication. The target has their backup already. */
  public void copyNodeValues() {
    try {
      copyRange(StoreKeys.getNodeValuesStart(), StoreKeys.getNodeValuesEnd());
    } catch (StoreDamageException e) {
      LOGGER.warn("The cluster metadata is restored from its backup: {}", e.getMessage());
    }
  }

  public void copyGroups(int partitionIdLimit) {
    try {
      long replayPosition = ReplicationTables.readReplayPosition(source);
      target.write(
          Exemption.RECOVERY, batch -> ReplicationTables.putReplayPosition(batch, replayPosition));
    } catch (StoreDamageException e) {
      LOGGER.warn("The next start replays the whole log: {}", e.getMessage());
    }
    for (int partitionId = 0; partitionId < partitionIdLimit; partitionId++) {
      copyGroup(partitionId);
    }
    copyGroup(MessageTargets.CONTROLLER_GROUP);
  }

  private void copyGroup(int groupId) {
    try {
      copyValue(ReplicationTables.getCheckpointKey(groupId));
      copyTables(groupId);
      copyTables(StagedTables.getStagedId(groupId));
    } catch (StoreDamageException e) {
      LOGGER.debug("The tables of group {} are lost: {}", groupId, e.getMessage());
      boolean hasCheckpoint = target.get(ReplicationTables.getCheckpointKey(groupId)) != null;
      target.write(
          Exemption.RECOVERY,
          batch -> {
            if (!hasCheckpoint) {
              ReplicationTables.putCheckpoint(batch, groupId, createRemovedCheckpoint(groupId));
            }
            ReplicationTables.deleteGroupTables(batch, groupId);
            StagedTables.deleteTables(batch, groupId);
            ReplicationTables.putLossMark(batch, groupId, ReplicationTables.NEEDS_REPLAY);
          });
    }
  }

  /** The node may have had the group, so it must not create the group anew. */
  private static GroupCheckpoint createRemovedCheckpoint(int groupId) {
    GroupState state = new GroupState(groupId, Budget.createRoot(0, /* reserveBytes= */ 0));
    state.isRemoved = true;
    return state.captureCheckpoint();
  }

  private void copyValue(byte[] key) {
    byte[] value = source.get(key);
    if (value != null) {
      target.write(Exemption.RECOVERY, batch -> batch.put(key, value));
    }
  }

  private void copyTables(int groupId) {
    copyRange(StoreKeys.getTableStart(groupId, 0), StoreKeys.getTableStart(groupId + 1, 0));
  }

  private void copyRange(byte[] startKey, byte[] endKey) {
    for (byte[] key = startKey; key != null; ) {
      key =
          PageCopier.copyPage(
              source, key, endKey, target, Exemption.RECOVERY, copiedKey -> copiedKey);
    }
  }
}
