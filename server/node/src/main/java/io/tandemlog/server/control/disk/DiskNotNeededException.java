package io.tandemlog.server.control.disk;

/** A majority of the cluster has confirmed that it does not need this node's data. */
public final class DiskNotNeededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DiskNotNeededException(String message) {
    super(message);
  }
}
