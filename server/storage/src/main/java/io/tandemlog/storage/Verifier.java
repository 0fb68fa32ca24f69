package io.tandemlog.storage;

/**
 * Checks the checksums of the data that was stored when it was opened, in steps, so that the caller
 * can limit the rate. One thread uses it at a time.
 */
public interface Verifier {
  /** Returns how much is left to check, and 0 at the end. */
  long getRemainingBytes();

  /** Checks the next part, and returns how many bytes that has read. Blocks. */
  long verifyNextPart();
}
