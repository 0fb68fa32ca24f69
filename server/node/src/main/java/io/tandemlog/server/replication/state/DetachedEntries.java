package io.tandemlog.server.replication.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RaftCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a replica has on disk but not in its Raft log, because damage has taken an
 * earlier one. Each names its predecessor, so they form a chain from {@link #getRequiredEntry} down
 * to a missing entry. See {@code journal/decisions/log-damage.md}.
 */
public final class DetachedEntries {
  private final NavigableMap<EntryId, Entry> entries = new TreeMap<>();
  private EntryId requiredEntry;
  private long knownCommitIndex;

  public record Entry(
      EntryId id,
      long hash,
      long previousHash,
      long previousTerm,
      long position,
      int length,
      @Nullable Configuration configuration) {
    public static Entry ofRecord(EntryRecord record, long previousTerm, long position, int length) {
      return new Entry(
          record.getId(),
          record.hash(),
          record.previousHash(),
          previousTerm,
          position,
          length,
          record.readConfiguration());
    }

    public EntryDigest getDigest() {
      return new EntryDigest(id.term(), id.index(), hash);
    }

    public EntryDigest getPreviousDigest() {
      return new EntryDigest(previousTerm, id.index() - 1, previousHash);
    }

    public EntryId getPreviousId() {
      return new EntryId(previousTerm, id.index() - 1);
    }
  }

  /** An immutable copy, for a checkpoint. */
  public record Image(EntryId requiredEntry, long knownCommitIndex, List<Entry> entries) {
    public static final Image EMPTY = new Image(EntryId.NONE, 0, List.of());

    long getLowestPosition() {
      return entries.stream().mapToLong(Entry::position).min().orElse(Long.MAX_VALUE);
    }

    void write(ByteBuf output) {
      RaftCodec.writeEntryId(output, requiredEntry);
      Wire.writeVarint(output, knownCommitIndex);
      Wire.writeVarint(output, entries.size());
      for (Entry entry : entries) {
        RaftCodec.writeEntryId(output, entry.id);
        output.writeInt((int) entry.hash).writeInt((int) entry.previousHash);
        Wire.writeVarint(output, entry.previousTerm);
        Wire.writeVarint(output, entry.position);
        Wire.writeVarint(output, entry.length);
        output.writeBoolean(entry.configuration != null);
        if (entry.configuration != null) {
          RaftCodec.writeConfiguration(output, entry.configuration);
        }
      }
    }

    static Image read(ByteBuf input, boolean hasHashes) {
      EntryId requiredEntry = RaftCodec.readEntryId(input);
      long knownCommitIndex = Wire.readVarint(input);
      List<Entry> entries = new ArrayList<>();
      for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
        entries.add(
            new Entry(
                RaftCodec.readEntryId(input),
                hasHashes ? input.readUnsignedInt() : EntryDigest.NO_HASH,
                hasHashes ? input.readUnsignedInt() : EntryDigest.NO_HASH,
                Wire.readVarint(input),
                Wire.readVarint(input),
                Wire.readVarintAsInt(input),
                input.readBoolean() ? RaftCodec.readConfiguration(input) : null));
      }
      return new Image(requiredEntry, knownCommitIndex, entries);
    }
  }

  DetachedEntries(Image image) {
    image.entries.forEach(entry -> entries.put(entry.id, entry));
    requiredEntry = image.requiredEntry;
    knownCommitIndex = image.knownCommitIndex;
  }

  Image captureImage() {
    return new Image(requiredEntry, knownCommitIndex, List.copyOf(entries.values()));
  }

  public boolean isEmpty() {
    return requiredEntry.equals(EntryId.NONE);
  }

  /** Returns the last entry that the replica may have acknowledged, or {@link EntryId#NONE}. */
  public EntryId getRequiredEntry() {
    return requiredEntry;
  }

  public long getKnownCommitIndex() {
    return knownCommitIndex;
  }

  /** Notes that the log had reached {@code id}, and that {@code commitIndex} is committed. */
  public void raiseRequiredEntry(EntryId id, long commitIndex) {
    if (id.compareTo(requiredEntry) > 0) {
      requiredEntry = id;
    }
    knownCommitIndex = Math.max(knownCommitIndex, commitIndex);
  }

  /** Gives up the entries above {@code id}. */
  public void lowerRequiredEntry(EntryId id) {
    entries.tailMap(id, false).clear();
    requiredEntry = id;
    knownCommitIndex = Math.min(knownCommitIndex, id.index());
  }

  void addEntry(Entry entry) {
    entries.put(entry.id, entry);
  }

  /** Returns the highest entry below {@code id}, or {@link EntryId#NONE}. */
  public EntryId findEntryBelow(EntryId id) {
    EntryId lower = entries.lowerKey(id);
    return lower == null ? EntryId.NONE : lower;
  }

  /** Returns {@code lastId} and its predecessors, down to one that is missing or in {@code log}. */
  public List<Entry> listChain(EntryId lastId, RaftLog log) {
    List<Entry> chain = new ArrayList<>();
    for (Entry entry = entries.get(lastId);
        entry != null && !log.containsEntry(entry.id.index(), entry.id.term());
        entry = entries.get(entry.getPreviousId())) {
      chain.add(entry);
    }
    return chain;
  }

  /** Returns the entry that precedes the chain of {@code lastId}: missing, or in {@code log}. */
  public EntryId findChainBase(EntryId lastId, RaftLog log) {
    List<Entry> chain = listChain(lastId, log);
    return chain.isEmpty() ? lastId : chain.getLast().getPreviousId();
  }

  /**
   * Returns false if the chain needs another entry than {@code copy}, which may be from a forked
   * log.
   */
  public boolean isMissingEntry(EntryRecord copy, RaftLog log) {
    List<Entry> chain = listChain(requiredEntry, log);
    return chain.isEmpty()
        ? copy.getId().equals(requiredEntry)
        : copy.getDigest().equals(chain.getLast().getPreviousDigest());
  }

  /** Returns the members of every detached configuration. */
  public List<Integer> listMembers() {
    List<Integer> memberIds = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (entry.configuration != null) {
        memberIds.addAll(entry.configuration.getMembers());
      }
    }
    return memberIds;
  }

  void clear() {
    entries.clear();
    requiredEntry = EntryId.NONE;
    knownCommitIndex = 0;
  }
}
