package io.tandemlog.storage;

/** The {@link SpaceLedger} has refused a write, and the store is unchanged. */
public final class SpaceRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SpaceRefusedException(SpaceLedger.Job job, long storeBytes) {
    super("the disk has no space for " + storeBytes + " bytes of job " + job);
  }
}
