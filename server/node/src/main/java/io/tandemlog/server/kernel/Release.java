package io.tandemlog.server.kernel;

/** Identifies this release. */
public final class Release {
  /** The version in {@code pom.xml}. {@code ReleaseTest} compares the two. */
  public static final String VERSION = "0.3.1";

  private Release() {}
}
