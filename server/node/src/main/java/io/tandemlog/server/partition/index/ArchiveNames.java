package io.tandemlog.server.partition.index;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of the archive's objects: {@code CLUSTER_ID/HASH_START/HASH_END-ID}. */
public final class ArchiveNames {
  private static final Pattern NAME = Pattern.compile(".*/(\\p{XDigit}{9})-(\\p{XDigit}{16})");
  private static final Pattern DIRECTORY = Pattern.compile(".*/(\\p{XDigit}{8})");

  private ArchiveNames() {}

  /** What the name of an object states, apart from its directory. */
  public record ParsedName(long hashEnd, long id) {}

  public static String getDirectory(ClusterIdentity cluster, long hashStart) {
    return "%s/%08x".formatted(cluster, hashStart);
  }

  /** {@code cluster} may be a copy of the cluster that has uploaded {@code object}. */
  public static String getDirectory(ClusterIdentity cluster, ArchivedObject object) {
    return getDirectory(
        new ClusterIdentity(cluster.clusterId(), object.getIncarnationId()), object.getHashStart());
  }

  /** Returns the hash of a directory of records, or nothing for any other directory. */
  public static OptionalLong parseDirectory(String directory) {
    Matcher matcher = DIRECTORY.matcher(directory);
    return matcher.matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  public static String getIdentityDirectory(ClusterIdentity cluster) {
    return cluster + "/identity";
  }

  /** {@code cluster} may be a copy of the cluster that has uploaded {@code object}. */
  public static String getName(ClusterIdentity cluster, ArchivedObject object) {
    return "%s/%09x-%016x"
        .formatted(getDirectory(cluster, object), object.getHashEnd(), object.getId());
  }

  /** Returns null unless the object has records. */
  public static @Nullable ParsedName parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? new ParsedName(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)))
        : null;
  }
}
