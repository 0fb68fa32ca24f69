package io.tandemlog.raft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The terms and configurations of a log, and the hashes from its last compaction on. */
public final class RaftLog {
  private EntryId base;
  private long lastIndex;
  private final List<EntryId> termStarts;
  private final List<ConfigurationEntry> configurations;
  private EntryHashes hashes;

  /** A configuration and the index from which it holds. */
  public record ConfigurationEntry(long index, Configuration configuration) {}

  /**
   * An immutable copy of a log.
   *
   * @param base the committed entry that precedes the first one
   * @param termStarts the first entry of each term above the term of {@code base}
   * @param configurations in order of index; the first is committed
   * @param hashes of the last entries, down to an applied one
   */
  public record Image(
      EntryId base,
      long lastIndex,
      List<EntryId> termStarts,
      List<ConfigurationEntry> configurations,
      EntryHashes hashes) {
    public static final Image EMPTY = ofSnapshot(EntryDigest.NONE, Configuration.EMPTY);

    /** Returns a log with no entries after {@code base}. */
    public static Image ofSnapshot(EntryDigest base, Configuration configuration) {
      return new Image(
          new EntryId(base.term(), base.index()),
          base.index(),
          List.of(),
          List.of(new ConfigurationEntry(base.index(), configuration)),
          EntryHashes.ofRepeatedHash(base.hash(), 1));
    }

    public Image withHashes(EntryHashes newHashes) {
      return new Image(base, lastIndex, termStarts, configurations, newHashes);
    }
  }

  public RaftLog(Image image) {
    base = image.base();
    lastIndex = image.lastIndex();
    termStarts = new ArrayList<>(image.termStarts());
    configurations = new ArrayList<>(image.configurations());
    hashes = image.hashes().copyLast(Long.MAX_VALUE);
  }

  public Image captureImage() {
    return new Image(
        base,
        lastIndex,
        List.copyOf(termStarts),
        List.copyOf(configurations),
        hashes.copyLast(Long.MAX_VALUE));
  }

  public long getBaseIndex() {
    return base.index();
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public EntryId getLastEntry() {
    return new EntryId(getTerm(lastIndex), lastIndex);
  }

  /** Returns the term of an entry from the base index to the last index. */
  public long getTerm(long index) {
    if (index < base.index() || index > lastIndex) {
      throw new IllegalStateException(
          "index " + index + " is outside the log [" + base.index() + ", " + lastIndex + "]");
    }
    for (int i = termStarts.size() - 1; i >= 0; i--) {
      if (termStarts.get(i).index() <= index) {
        return termStarts.get(i).term();
      }
    }
    return base.term();
  }

  public boolean containsEntry(long index, long term) {
    return index >= base.index() && index <= lastIndex && getTerm(index) == term;
  }

  /** Compares the hashes too, if both are known. */
  public boolean containsEntry(EntryDigest entry) {
    if (!containsEntry(entry.index(), entry.term())) {
      return false;
    }
    long hash = getHash(entry.index());
    return hash == entry.hash() || hash == EntryDigest.UNKNOWN_HASH || !entry.isHashKnown();
  }

  /** Returns whether a known hash shows that the log contains {@code entry}. */
  boolean containsHash(EntryDigest entry) {
    return containsEntry(entry) && entry.isHashKnown() && getHash(entry.index()) == entry.hash();
  }

  /** Returns whether the log certainly lacks {@code entry}. Below the base that is unknown. */
  boolean lacksEntry(EntryDigest entry) {
    return entry.index() >= base.index() && !containsEntry(entry);
  }

  /** Returns the digest of an entry from the base index to the last index. */
  public EntryDigest getDigest(long index) {
    return new EntryDigest(getTerm(index), index, getHash(index));
  }

  private long getHash(long index) {
    long offset = hashes.getCount() - 1 - (lastIndex - index);
    return offset < 0 ? EntryDigest.UNKNOWN_HASH : hashes.getHash((int) offset);
  }

  /**
   * Returns the highest index, at most {@code index}, whose term is at most {@code term}: the last
   * entry that can match another log that has {@code term} at {@code index}. The result is below
   * the base index if there is no such entry.
   */
  long findPossibleMatch(long index, long term) {
    long candidate = Math.min(index, lastIndex);
    for (int i = termStarts.size() - 1; i >= 0 && termStarts.get(i).term() > term; i--) {
      candidate = Math.min(candidate, termStarts.get(i).index() - 1);
    }
    return base.term() > term ? Math.min(candidate, base.index() - 1) : candidate;
  }

  /**
   * Returns the highest index, at most {@code maxIndex}, at which the terms do not show that {@code
   * other} has another entry. Below either base they show nothing.
   */
  public long findSharedIndex(RaftLog other, long maxIndex) {
    long index = maxIndex;
    while (index >= Math.max(1, Math.max(base.index(), other.base.index()))
        && !other.containsEntry(index, getTerm(index))) {
      long candidate = other.findPossibleMatch(index, getTerm(index));
      index = candidate == index ? findPossibleMatch(index, other.getTerm(index)) : candidate;
    }
    return Math.max(0, index);
  }

  /** Returns a log that ends with the committed {@code entry}, and has this log's earlier terms. */
  public Image captureSnapshotImage(EntryDigest entry, Configuration configuration) {
    Image image = Image.ofSnapshot(entry, configuration);
    return !containsEntry(entry.index(), entry.term())
        ? image
        : new Image(
            base,
            entry.index(),
            termStarts.stream().filter(start -> start.index() <= entry.index()).toList(),
            image.configurations(),
            image.hashes());
  }

  /** Returns the latest configuration, which is in force whether it is committed or not. */
  public Configuration getConfiguration() {
    return configurations.getLast().configuration();
  }

  public long getConfigurationIndex() {
    return configurations.getLast().index();
  }

  /** Returns the configuration at {@code index}, which is not below the last compaction. */
  public Configuration getConfigurationAt(long index) {
    int i = configurations.size() - 1;
    while (i > 0 && configurations.get(i).index() > index) {
      i--;
    }
    return configurations.get(i).configuration();
  }

  /** Sets {@code entry}, and removes the entries that were at or after its index. */
  public void putEntry(EntryDigest entry, @Nullable Configuration configuration) {
    long index = entry.index();
    long term = entry.term();
    if (index <= base.index() || index > lastIndex + 1 || term < getTerm(index - 1)) {
      throw new IllegalStateException(
          "entry " + index + " of term " + term + " does not fit the log " + captureImage());
    }
    if (index <= lastIndex) {
      removeFrom(index);
    }
    if (term != getTerm(index - 1)) {
      termStarts.add(new EntryId(term, index));
    }
    if (configuration != null) {
      configurations.add(new ConfigurationEntry(index, configuration));
    }
    hashes.addHash(entry.hash());
    lastIndex = index;
  }

  /** Removes the entries at and after {@code index}, which is above the base index. */
  public void removeFrom(long index) {
    termStarts.removeIf(start -> start.index() >= index);
    configurations.removeIf(entry -> entry.index() >= index);
    hashes.removeLast(Math.max(0, lastIndex + 1 - index));
    lastIndex = Math.min(lastIndex, index - 1);
  }

  /**
   * Forgets the hashes below {@code appliedIndex}, the configurations that were replaced at it, and
   * the oldest applied terms beyond {@code maxTermCount}. A follower that needs such a term gets a
   * snapshot.
   */
  public void compact(long appliedIndex, int maxTermCount) {
    hashes = hashes.copyLast(lastIndex + 1 - appliedIndex);
    while (configurations.size() > 1 && configurations.get(1).index() <= appliedIndex) {
      configurations.removeFirst();
    }
    while (termStarts.size() > maxTermCount && termStarts.getFirst().index() <= appliedIndex) {
      base = termStarts.removeFirst();
    }
  }
}
