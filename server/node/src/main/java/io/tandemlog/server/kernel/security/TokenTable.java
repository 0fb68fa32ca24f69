package io.tandemlog.server.kernel.security;

import io.tandemlog.server.kernel.schema.TokenDeltaProto;
import io.tandemlog.server.kernel.schema.TokenRecordProto;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's tokens, by name. A revoked token keeps a record, so that a
 * delayed request cannot create it again and a delta can carry the revocation.
 *
 * @param prunedVersion the metadata version that last deleted records; an older copy cannot be
 *     updated by a delta
 */
public record TokenTable(long prunedVersion, SortedMap<String, TokenRecord> records) {
  public static final TokenTable EMPTY = new TokenTable(0, Collections.emptySortedMap());

  /** The whole table travels in one message to a node that joins. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int KEPT_REVOKED_COUNT = 1024;

  /** Deleting records sends the whole table to every node, so expired ones go in batches. */
  private static final int MAX_EXPIRED_BYTES = 128 << 10;

  /** With the hash, names a revoked record whose name was used again. No token's name has it. */
  private static final String REPLACED_PREFIX = "#";

  /** Returns the metadata version of the latest revocation or current suspension, or 0. */
  public long findRevocationVersion() {
    return records.values().stream()
        .filter(record -> !record.isActive())
        .mapToLong(TokenRecord::version)
        .max()
        .orElse(0);
  }

  /** Returns a version that changes whenever a token with {@code name} is created or revoked. */
  public long getNameVersion(String name) {
    TokenRecord record = records.get(name);
    return record == null ? prunedVersion : record.version();
  }

  /** Returns the latest record of each name. */
  public List<TokenRecord> listNamedRecords() {
    return records.values().stream()
        .filter(record -> !record.name().startsWith(REPLACED_PREFIX))
        .toList();
  }

  public boolean hasActiveTokens() {
    return records.values().stream().anyMatch(TokenRecord::isActive);
  }

  public List<TokenRecord> listSuspendedTokens() {
    return records.values().stream().filter(TokenRecord::isSuspended).toList();
  }

  /** Suspends every token that is not revoked. The new version voids earlier confirmations. */
  public TokenTable suspendAll(long version) {
    return setSuspension(record -> !record.isRevoked(), true, version);
  }

  /** Ends the suspension of the tokens with {@code names}, or of all if that is empty. */
  public TokenTable confirmTokens(Set<String> names, long version) {
    return setSuspension(
        record -> record.isSuspended() && (names.isEmpty() || names.contains(record.name())),
        false,
        version);
  }

  private TokenTable setSuspension(
      Predicate<TokenRecord> filter, boolean isSuspended, long version) {
    SortedMap<String, TokenRecord> newRecords = new TreeMap<>(records);
    newRecords.replaceAll(
        (_, record) -> filter.test(record) ? record.withSuspension(isSuspended, version) : record);
    return new TokenTable(prunedVersion, newRecords);
  }

  /** Returns why {@code change}, a new or a revoked token, cannot be applied, or null. */
  public @Nullable String findConflict(TokenRecord change) {
    TokenRecord current = records.get(change.name());
    if (change.isRevoked()) {
      return current != null && current.hash().equals(change.hash())
          ? null
          : "token \"" + change.name() + "\" was replaced meanwhile";
    } else if (current != null && !current.isRevoked() && !isExpiredBefore(current, change)) {
      return "token \"" + change.name() + "\" exists; revoke it first, or choose another name";
    } else if (records.values().stream().anyMatch(other -> other.hash().equals(change.hash()))) {
      return "\"sha256\" is that of an existing or a revoked token";
    }
    long byteCount = sumBytes(record -> !isExpiredBefore(record, change));
    return byteCount + change.estimateBytes() > MAX_BYTES
        ? "the %d tokens fill the limit of %d bytes".formatted(records.size(), MAX_BYTES)
        : null;
  }

  public boolean contains(TokenRecord change) {
    TokenRecord current = records.get(change.name());
    return current != null && current.hasSameContent(change);
  }

  /** Returns the table with {@code change}, or this object if it has it already or conflicts. */
  public TokenTable applyChange(TokenRecord change, long version) {
    if (contains(change) || findConflict(change) != null) {
      return this;
    }
    SortedMap<String, TokenRecord> newRecords = new TreeMap<>(records);
    TokenRecord replaced = newRecords.put(change.name(), change.withVersion(version));
    if (replaced != null && replaced.isRevoked()) {
      keepReplaced(newRecords, replaced, version);
    }
    if (sumBytes(record -> isExpiredBefore(record, change)) > MAX_EXPIRED_BYTES) {
      newRecords.values().removeIf(record -> isExpiredBefore(record, change));
      return new TokenTable(version, newRecords);
    }
    List<TokenRecord> revoked =
        newRecords.values().stream().filter(TokenRecord::isRevoked).toList();
    if (revoked.size() <= 2 * KEPT_REVOKED_COUNT) {
      return new TokenTable(prunedVersion, newRecords);
    }
    revoked.stream()
        .sorted(Comparator.comparingLong(TokenRecord::version).reversed())
        .skip(KEPT_REVOKED_COUNT)
        .forEach(record -> newRecords.remove(record.name()));
    return new TokenTable(version, newRecords);
  }

  /**
   * Returns this table, which may mix both sides of a fork, with the tokens and revocations of
   * {@code selected}. A revocation of either side holds.
   */
  public TokenTable resolveFork(TokenTable selected, long version) {
    SortedMap<String, TokenRecord> merged = new TreeMap<>(records);
    Set<String> revokedHashes =
        Stream.concat(records.values().stream(), selected.records.values().stream())
            .filter(TokenRecord::isRevoked)
            .map(TokenRecord::hash)
            .collect(Collectors.toSet());
    for (TokenRecord record : selected.records.values()) {
      if (record.isRevoked() || !revokedHashes.contains(record.hash())) {
        TokenRecord replaced = merged.put(record.name(), record.withVersion(version));
        if (replaced != null && replaced.isRevoked() && !replaced.hash().equals(record.hash())) {
          keepReplaced(merged, replaced, version);
        }
      }
    }
    return new TokenTable(prunedVersion, merged);
  }

  /** The creation time in {@code change} lets every replica of the controller decide alike. */
  private static boolean isExpiredBefore(TokenRecord record, TokenRecord change) {
    return record.lifetime().isExpiredAt(change.lifetime().createdMicros());
  }

  private long sumBytes(Predicate<TokenRecord> filter) {
    return records.values().stream().filter(filter).mapToLong(TokenRecord::estimateBytes).sum();
  }

  private static void keepReplaced(
      SortedMap<String, TokenRecord> records, TokenRecord replaced, long version) {
    // The new version puts the record into the delta.
    String name = REPLACED_PREFIX + replaced.hash();
    records.put(
        name,
        new TokenRecord(
            name,
            version,
            replaced.hash(),
            replaced.clientIdSalt(),
            true,
            false,
            List.of(),
            0,
            0,
            TokenLifetime.UNLIMITED));
  }

  /** Returns what brings the table of {@code baseVersion}, or of a later one, up to this one. */
  public TokenDeltaProto createDelta(long baseVersion) {
    boolean isWhole = baseVersion < prunedVersion;
    return TokenDeltaProto.newBuilder()
        .setPrunedVersion(prunedVersion)
        .setIsWhole(isWhole)
        .addAllChangedRecords(
            records.values().stream()
                .filter(record -> isWhole || record.version() > baseVersion)
                .map(TokenRecord::toProto)
                .toList())
        .build();
  }

  /** Returns the table after {@code delta}, or this object if that is empty. */
  public TokenTable applyDelta(TokenDeltaProto delta) {
    if (delta.getChangedRecordsCount() == 0 && !delta.getIsWhole()) {
      return this;
    }
    SortedMap<String, TokenRecord> newRecords =
        delta.getIsWhole() ? new TreeMap<>() : new TreeMap<>(records);
    for (TokenRecordProto record : delta.getChangedRecordsList()) {
      newRecords.put(record.getName(), TokenRecord.fromProto(record));
    }
    return new TokenTable(delta.getPrunedVersion(), newRecords);
  }
}
