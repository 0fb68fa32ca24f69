package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.JsonObject;
import java.util.random.RandomGenerator;

/**
 * The argument {@code init_id}: a random number that is equal in all transmissions of one {@code
 * init}. It becomes the low 31 bits of the cluster id, so every member can tell a retransmission of
 * the command that has created the cluster from a later command.
 */
public final class InitId {
  private static final String NAME = "init_id";
  private static final int BIT_COUNT = 31;
  private static final int NONE = -1;

  private InitId() {}

  /** Returns whether the command with {@code arguments} has created {@code clusterId}. */
  public static boolean hasCreatedCluster(JsonObject arguments, long clusterId) {
    return getId(arguments) == (clusterId & Integer.MAX_VALUE);
  }

  static void putIfAbsent(JsonObject arguments, RandomGenerator random) {
    if (getId(arguments) == NONE) {
      arguments.put(NAME, random.nextLong(Integer.MAX_VALUE));
    }
  }

  /** The high bits are random, because one command can reach the roots of two clusters. */
  static long createClusterId(JsonObject arguments, RandomGenerator random) {
    return (random.nextLong(1, 1L << 32) << BIT_COUNT) | getId(arguments);
  }

  private static int getId(JsonObject arguments) {
    return arguments.getInt(NAME, NONE, 0, Integer.MAX_VALUE);
  }
}
