package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.util.function.Function;

/** Loads, checkpoints and copies the controller's state, which is one value in the store. */
public final class ControllerStorage implements StateMachine.Factory {
  private final Controller.Environment environment;

  public ControllerStorage(Controller.Environment environment) {
    this.environment = environment;
  }

  @Override
  public Function<Replica, StateMachine> load(int groupId, KeyValueReader store) {
    ClusterMetadata metadata = ClusterMetadata.decode(readState(store));
    return replica -> {
      Controller controller = new Controller(replica, environment, metadata);
      environment.onOpened(controller);
      return controller;
    };
  }

  @Override
  public StateMachine.SnapshotExporter openExporter(
      int groupId, KeyValueReader store, SharedLog log) {
    return part -> {
      part.addValue(getKey(), readState(store));
      return false;
    };
  }

  @Override
  public StateMachine.SnapshotImporter openImporter(int groupId) {
    return (_, _, _) -> {}; // The snapshot has no log data.
  }

  static StateMachine.Checkpoint createCheckpoint(ClusterMetadata metadata) {
    return new StateMachine.Checkpoint() {
      @Override
      public void write(KeyValueStore.Batch batch) {
        batch.put(getKey(), metadata.encodeDelta(0));
      }

      @Override
      public void onWritten() {}
    };
  }

  private static byte[] readState(KeyValueReader store) {
    byte[] state = store.get(getKey());
    return state == null ? ClusterMetadata.EMPTY.encodeDelta(0) : state;
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(
        MessageTargets.CONTROLLER_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE);
  }
}
