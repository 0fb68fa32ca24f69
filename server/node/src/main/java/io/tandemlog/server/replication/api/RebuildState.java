package io.tandemlog.server.replication.api;

/** Why a replica delays its group, if the rules of elections do not show it. */
public enum RebuildState {
  NONE,
  /** It has lost its tables, and is still reading its entries from its own log. */
  REPLAYING_LOG,
  /** Another replica needs its snapshot, which has a damaged record that no repair has replaced. */
  EXPORT_BLOCKED,
  /** Its state is inconsistent, so it neither applies nor stores entries. */
  HALTED
}
