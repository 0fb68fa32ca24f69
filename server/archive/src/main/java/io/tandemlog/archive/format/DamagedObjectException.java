package io.tandemlog.archive.format;

/** An object is missing, is not what was written, or has a format that this build cannot read. */
public final class DamagedObjectException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code problem} is a predicate, such as "is missing". */
  public DamagedObjectException(String objectName, String problem) {
    super("object " + objectName + " " + problem);
  }
}
