package io.tandemlog.backup;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;

/**
 * The object by which a running backup takes its number, and tells {@link BackupPruner} what it may
 * reuse: the backups from {@code baseNumber} on, and every object with a higher number. It is
 * written before those are listed, and has no timeout. All methods with a target block.
 */
record BackupClaim(int number, int baseNumber, long id) {
  static final String DIRECTORY = "claims";

  /** Throws if the target has the backups of another cluster. */
  static BackupClaim writeClaim(BackupTarget target, String clusterId, long id) {
    int baseNumber = target.readLastManifest(clusterId).getNumber();
    BackupClaim claim = new BackupClaim(target.findHighestNumber() + 1, baseNumber, id);
    target.store().putObject(claim.getName(), ByteString.copyFromUtf8(clusterId));
    return claim;
  }

  static List<BackupClaim> listClaims(BackupTarget target) {
    return target.listNames(DIRECTORY).keySet().stream().map(BackupClaim::parseName).toList();
  }

  boolean isStored(BackupTarget target) {
    return listClaims(target).contains(this);
  }

  String getName() {
    return String.format(Locale.ROOT, "%s/%08d-%018d-%016x", DIRECTORY, number, baseNumber, id);
  }

  private static BackupClaim parseName(String name) {
    String[] fields = name.substring(name.lastIndexOf('/') + 1).split("-", -1);
    return new BackupClaim(
        Integer.parseInt(fields[0]),
        (int) Long.parseLong(fields[1]),
        Long.parseUnsignedLong(fields[2], 16));
  }
}
