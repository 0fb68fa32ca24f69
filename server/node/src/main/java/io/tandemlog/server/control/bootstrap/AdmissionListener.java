package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import java.util.function.Consumer;

/** Stores the membership of a node that has founded or joined a cluster. */
public interface AdmissionListener {
  /**
   * Called once. Passes the member's commands to {@code onDurable} when a restart would find the
   * membership.
   */
  void onAdmitted(int nodeId, ClusterMetadata metadata, Consumer<CommandHandler> onDurable);
}
