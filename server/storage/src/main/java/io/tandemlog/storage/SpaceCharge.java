package io.tandemlog.storage;

/** Accounts for the disk space of a write to the store. */
public sealed interface SpaceCharge
    permits SpaceCharge.Exemption, SpaceLedger.Account, SpaceLedger.Reservation {
  /**
   * Takes the space for {@code storeBytes} of keys and values, just before they are written.
   *
   * @throws SpaceRefusedException if the writer must wait or cancel
   */
  void chargeBytes(long storeBytes);

  /**
   * The writes that the disk reserve covers. {@code DiskChargeTest} lists the classes that may make
   * them.
   */
  enum Exemption implements SpaceCharge {
    /** Sets a few values, whose size does not grow with the stored data. */
    FIXED_SIZE,

    /** Deletes entries, or replaces them by about as many bytes. */
    REPLACEMENT,

    /** Part of a start or of the repair of a store, which no job can make space for. */
    RECOVERY;

    @Override
    public void chargeBytes(long storeBytes) {}
  }
}
