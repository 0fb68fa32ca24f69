package io.tandemlog.backup;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.format.RecordCounter;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ObjectKind;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.schema.RecordTotals;
import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStore;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The backups of one cluster in an object store. All instance methods block. */
public record BackupTarget(ObjectStore store) {
  static final String MANIFESTS = "manifests";
  static final String OBJECTS = "objects";

  /** Has the manifests of pruned backups that {@link LostKeyCheck} still needs. */
  static final String PRUNED_MANIFESTS = "pruned";

  private static final String DAMAGE_MARKS = "damaged";

  /** A name has the backup's number, timestamp and id, so the names of a directory sort by age. */
  private static final Pattern NAME =
      Pattern.compile(".*/(\\d{8})-(\\d{18})-\\p{XDigit}{16}(-[a-z]+-\\d{8})?");

  /** Returns the number of each complete backup, oldest first. */
  public List<Integer> listBackups() {
    return listNames(MANIFESTS).keySet().stream().map(BackupTarget::getNumber).distinct().toList();
  }

  public int findLatestBackup() {
    List<Integer> numbers = listBackups();
    if (!numbers.isEmpty()) {
      return numbers.getLast();
    }
    throw new BackupException(
        listObjects().isEmpty()
            ? store + " has no backup"
            : "the only backup in "
                + store
                + " is incomplete; \"tandem backup create\" resumes it");
  }

  /** Commands that start at once can give two backups one number. The later one then counts. */
  public BackupManifest readManifest(int number) {
    for (Map.Entry<String, Long> object : listNames(MANIFESTS).reversed().entrySet()) {
      if (getNumber(object.getKey()) == number) {
        return readManifest(object.getKey(), object.getValue());
      }
    }
    throw new BackupException(store + " has no backup " + number + "; see \"tandem backup list\"");
  }

  /** Returns an empty manifest if there is no backup. Throws if it is that of another cluster. */
  BackupManifest readLastManifest(String clusterId) {
    List<Integer> numbers = listBackups();
    if (numbers.isEmpty()) {
      return BackupManifest.getDefaultInstance();
    }
    BackupManifest manifest = readManifest(numbers.getLast());
    if (!manifest.getClusterId().equals(clusterId)) {
      throw new BackupException(
          "%s has the backups of cluster %s, and this is cluster %s; use another target"
              .formatted(store, manifest.getClusterId(), clusterId));
    }
    return manifest;
  }

  BackupManifest readManifest(String name, long size) {
    List<Block> blocks = readBlocks(ArchiveFormat.readReference(store, name, size));
    if (blocks.size() != 1 || !name.endsWith("/" + getBaseName(blocks.getFirst().getManifest()))) {
      throw new DamagedObjectException(name, "has the content of another object");
    }
    return blocks.getFirst().getManifest();
  }

  /** Returns the highest number of a backup that has stored objects, or 0. */
  public int findLastStartedBackup() {
    return findHighestNumber(OBJECTS);
  }

  /** Returns the highest number that any name has, or 0. */
  int findHighestNumber() {
    // A backup writes its manifest before it deletes its claim.
    return Stream.of(BackupClaim.DIRECTORY, MANIFESTS, OBJECTS)
        .mapToInt(this::findHighestNumber)
        .max()
        .orElseThrow();
  }

  private int findHighestNumber(String directory) {
    return listNames(directory).keySet().stream().mapToInt(BackupTarget::getNumber).max().orElse(0);
  }

  /** Deletes the backups before the last {@code keptCount} intact ones, and returns their bytes. */
  public long pruneBackups(int keptCount) {
    return new BackupPruner(this).pruneBackups(keptCount);
  }

  void copyPrunedManifest(String name, long size) {
    try {
      store.putObject(
          PRUNED_MANIFESTS + name.substring(MANIFESTS.length()),
          ArchiveFormat.readBytes(store, name, 0, (int) size));
    } catch (MissingObjectException _) {
      // Another prune has copied and deleted it.
    }
  }

  /** Records that an object is damaged, so that no later backup reuses it. */
  void markDamaged(String objectName) {
    store.putObject(getDamageMarkName(objectName), ByteString.copyFromUtf8(objectName));
  }

  void deleteDamageMark(String objectName) {
    store.deleteObject(getDamageMarkName(objectName));
  }

  /** Returns the names that {@link #markDamaged} has recorded. */
  Set<String> listDamagedObjects() {
    return listNames(DAMAGE_MARKS).keySet().stream()
        .map(name -> OBJECTS + name.substring(DAMAGE_MARKS.length()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  void deleteUnusedDamageMarks() {
    Set<String> names = listDamagedObjects();
    if (!names.isEmpty()) {
      names.removeAll(listObjects().keySet());
      names.forEach(this::deleteDamageMark);
    }
  }

  public static long sumObjectBytes(BackupManifest manifest) {
    return listReferences(manifest).mapToLong(ObjectReference::getSize).sum();
  }

  public static RecordTotals sumRecords(BackupManifest manifest) {
    return RecordCounter.sumTotals(
        manifest.getPartitionsList().stream().map(PartitionBackup::getTotals));
  }

  /** Returns the size of each object other than the manifests. */
  SortedMap<String, Long> listObjects() {
    return listNames(OBJECTS);
  }

  /** Throws unless each object of the backup exists with its size. */
  void checkObjectsExist(BackupManifest manifest) {
    Map<String, Long> sizes = listObjects();
    listReferences(manifest).forEach(object -> checkSize(object, sizes));
  }

  static boolean hasSize(ObjectReference object, Map<String, Long> sizes) {
    return sizes.getOrDefault(object.getName(), -1L) == object.getSize();
  }

  static void checkSize(ObjectReference object, Map<String, Long> sizes) {
    Long size = sizes.get(object.getName());
    if (!hasSize(object, sizes)) {
      throw new DamagedObjectException(
          object.getName(),
          size == null ? "is missing" : "has " + size + " bytes, expected " + object.getSize());
    }
  }

  ByteString readContent(ObjectReference object) {
    return ArchiveFormat.readBytes(store, object.getName(), 0, object.getSize());
  }

  List<Block> readBlocks(ObjectReference object) {
    return ArchiveFormat.decodeObject(object, readContent(object));
  }

  void writeManifest(BackupManifest manifest) {
    // Another cluster may have completed the target's first backup meanwhile.
    readLastManifest(manifest.getClusterId());
    ObjectSummary summary =
        ObjectSummary.newBuilder()
            .setClusterId(manifest.getClusterId())
            .setTimestamp(manifest.getTimestamp())
            .build();
    Block block = Block.newBuilder().setManifest(manifest).build();
    store.putObject(
        getManifestName(manifest), ArchiveFormat.encodeObject(summary, List.of(block)).content());
  }

  static String getObjectName(BackupManifest backup, int partitionId, ObjectKind kind, int index) {
    String kindName = kind.name().substring("OBJECT_KIND_".length()).toLowerCase(Locale.ROOT);
    return String.format(
        Locale.ROOT,
        "%s/%d/%s-%s-%08d",
        OBJECTS,
        partitionId,
        getBaseName(backup),
        kindName,
        index);
  }

  static int getNumber(String name) {
    return Integer.parseInt(NAME.matcher(name).replaceFirst("$1"));
  }

  static long getTimestamp(String name) {
    return Long.parseLong(NAME.matcher(name).replaceFirst("$2"));
  }

  /** In the order of a restore: a stream's state, and then its records by offset. */
  static List<ObjectReference> listReferences(PartitionBackup partition) {
    return Stream.of(
            partition.getStreamObjectsList(),
            partition.getRecordObjectsList(),
            partition.getKeyObjectsList())
        .flatMap(List::stream)
        .toList();
  }

  static Stream<ObjectReference> listReferences(BackupManifest manifest) {
    return manifest.getPartitionsList().stream().flatMap(each -> listReferences(each).stream());
  }

  /** Leaves out the files that no backup has written. */
  SortedMap<String, Long> listNames(String directory) {
    SortedMap<String, Long> sizes = store.listObjects(directory);
    sizes.keySet().removeIf(NAME.asMatchPredicate().negate());
    return sizes;
  }

  private static String getDamageMarkName(String objectName) {
    return DAMAGE_MARKS + objectName.substring(objectName.indexOf('/'));
  }

  static String getManifestName(BackupManifest backup) {
    return MANIFESTS + "/" + getBaseName(backup);
  }

  private static String getBaseName(BackupManifest backup) {
    return String.format(
        Locale.ROOT, "%08d-%018d-%016x", backup.getNumber(), backup.getTimestamp(), backup.getId());
  }
}
