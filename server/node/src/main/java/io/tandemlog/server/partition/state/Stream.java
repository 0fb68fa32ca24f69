package io.tandemlog.server.partition.state;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.index.LastExpiry;
import io.tandemlog.server.partition.index.LastExpiry.IdleState;
import io.tandemlog.server.partition.index.RecentIndex;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.TrimBoundary;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A stream's state while it is in memory. The fields follow the applied rows. On a leader, the
 * public methods also include the overlay.
 */
public final class Stream extends StreamName {
  private static final long[] NO_SUBSCRIBERS = {};

  /** This object, the header of its name's array, and its slots in the cache's tables. */
  static final int OVERHEAD_BYTES = 144;

  long firstOffset;
  long nextOffset;
  StreamAttributes attributes = StreamAttributes.DEFAULT;

  TrimBoundary trimBoundary = TrimBoundary.UNTRIMMED;

  // The RecordStamp at nextOffset. Most follows open there, and so need no read of the index.
  long lastTimestamp = RecordStamp.START.timestamp();
  byte lastOrdinal = narrowOrdinal(RecordStamp.START.ordinal());
  int lastChecksum;

  /** Immutable, so that a checkpoint can share it. Null if there is no cursor. */
  private @Nullable CursorMap cursors;

  private long lastEntry = RecentIndex.NO_ENTRY;

  /** How far before {@code lastEntry} the entry of the last skip offset is. Saturates. */
  private int skipDistance;

  // The remaining fields are local to this replica.
  boolean isLoaded;

  @Nullable StreamOverlay overlay;

  /** The records that the leader has published, and whose rows are not applied. */
  int unappliedRecordCount;

  boolean isCached;
  int pinCount;

  /** The number of its latest slot in {@link ChangedStreams}. */
  long changeNumber = -1;

  /** Each subscriber is a node id in the upper half and a mask of its loops in the lower. */
  private long firstSubscriber;

  private long[] otherSubscribers = NO_SUBSCRIBERS;

  Stream(StreamName name) {
    super(name);
  }

  public long getFirstOffset() {
    return overlay == null ? firstOffset : Math.max(firstOffset, overlay.getFirstOffset());
  }

  public long getNextOffset() {
    return nextOffset + unappliedRecordCount;
  }

  /** Returns how often a recovery with data loss may have changed offsets that were delivered. */
  public int getHistoryVersion() {
    return attributes.historyVersion();
  }

  /** Returns the next offset at the stream's last expiry, or 0. */
  public long getStartOffset() {
    return attributes.startOffset();
  }

  public @Nullable LastExpiry getLastExpiry() {
    return attributes.lastExpiry();
  }

  /** Returns what an expiry of the applied state would keep, or null if that is not in memory. */
  public @Nullable IdleState findIdleState() {
    return isLoaded && !hasOmittedCursors()
        ? new IdleState(findLastActivity(), LastExpiry.hashEndCursors(getCursors(), nextOffset))
        : null;
  }

  /** Returns whether it has expired, and has had no record since. */
  public boolean isExpired() {
    return getStartOffset() > 0 && getStartOffset() == getNextOffset();
  }

  /** See {@link StreamAttributes#closeVersion}. */
  public int getCloseVersion() {
    return getPublishedAttributes().closeVersion();
  }

  public boolean isClosed() {
    return getPublishedAttributes().isClosed();
  }

  /** The stream must be loaded whole, or for a write that sets the metadata. */
  public StreamMetadata getMetadata() {
    StreamMetadata published = getPublishedAttributes().metadata();
    StreamMetadata metadata = published != null ? published : attributes.metadata();
    if (metadata == null) {
      throw new IllegalStateException("the metadata of stream \"" + this + "\" is not loaded");
    }
    return metadata;
  }

  public boolean hasOmittedMetadata() {
    return attributes.metadata() == null;
  }

  /** Only their close version and their metadata are certainly current. */
  StreamAttributes getPublishedAttributes() {
    return overlay == null ? attributes : overlay.getAttributes(attributes);
  }

  /** Returns whether memory shows that the stream cannot expire at {@code cutoff}. */
  public boolean isActiveAfter(long cutoff) {
    return hasUnappliedWrites() || (isLoaded && findLastActivity() > cutoff);
  }

  /** Returns the timestamp of the last applied transaction that changed this loaded stream. */
  long findLastActivity() {
    return attributes.findLastActivity(nextOffset, lastTimestamp, cursors != null);
  }

  /** Returns the stamp at {@code offset} if the last applied record precedes it, or else null. */
  public @Nullable RecordStamp findLastStamp(long offset) {
    return offset == nextOffset && lastOrdinal != 0
        ? new RecordStamp(lastTimestamp, lastOrdinal, lastChecksum)
        : null;
  }

  /** Makes a large ordinal unknown, because an int would add 8 bytes to this object. */
  private static byte narrowOrdinal(int ordinal) {
    return ordinal <= Byte.MAX_VALUE ? (byte) ordinal : 0;
  }

  public TrimBoundary getTrimBoundary() {
    return getFirstOffset() > firstOffset ? getOverlay().getTrimBoundary() : trimBoundary;
  }

  /** Returns whether no further transaction can be prepared. */
  public boolean hasDeleteRow() {
    return attributes.hasDeleteRow();
  }

  /** Returns whether the stream is sealed and its last pending transaction has finished. */
  public boolean isDeleted() {
    return hasDeleteRow() && !hasUnappliedWrites();
  }

  boolean hasUnappliedWrites() {
    return overlay != null || unappliedRecordCount > 0;
  }

  /** Returns the overlay. If there is none, the result is empty and must not be changed. */
  public StreamOverlay getOverlay() {
    return overlay == null ? StreamOverlay.EMPTY : overlay;
  }

  /** Drops all that is not in an applied row. */
  public void dropOverlay() {
    overlay = null;
    unappliedRecordCount = 0;
  }

  /** Returns the unpublished write that is first in the stream's order. */
  public @Nullable PendingWrite getFirstPending() {
    return overlay == null ? null : overlay.peekWrite();
  }

  /** With {@code needsCursors}, the metadata must be in memory too. */
  boolean isLoaded(boolean needsCursors) {
    return isLoaded && !(needsCursors && (hasOmittedCursors() || hasOmittedMetadata()));
  }

  boolean hasExcessTombstones() {
    return cursors != null && cursors.hasExcessTombstones();
  }

  public boolean hasOmittedCursors() {
    return cursors != null && cursors.isPartial();
  }

  @Nullable CursorMap getCursorMap() {
    return cursors;
  }

  public Map<String, Long> getCursors() {
    if (hasOmittedCursors()) {
      throw new IllegalStateException("the cursors of stream \"" + this + "\" are not loaded");
    }
    return getLoadedCursors();
  }

  /** Returns at least the cursors of the writes for which the stream is loaded, if they exist. */
  public Map<String, Long> getLoadedCursors() {
    CursorMap current = getPublishedCursors();
    return current == null ? Map.of() : current;
  }

  /** Returns the number of all cursors. The stream must be loaded for a write that names one. */
  public int getCursorCount() {
    CursorMap current = getPublishedCursors();
    return current == null ? 0 : current.getTotalCount();
  }

  /** Returns whether a write with {@code changes} can be checked and published. */
  boolean isLoadedFor(List<CursorChange> changes) {
    CursorMap current = changes.isEmpty() ? null : getPublishedCursors();
    return isLoaded && (current == null || current.canCheck(changes));
  }

  private @Nullable CursorMap getPublishedCursors() {
    return overlay != null && overlay.cursors != null ? overlay.cursors : cursors;
  }

  /**
   * Returns the heap that a checkpoint needs for the metadata and all cursors, even omitted ones.
   */
  public int getCheckpointBytes() {
    CursorMap current = getPublishedCursors();
    return getPublishedAttributes().getCheckpointBytes()
        + (current == null ? 0 : current.getCheckpointBytes());
  }

  int getCursorBytes() {
    return cursors == null ? 0 : cursors.getHeapBytes();
  }

  /** Returns an estimate of the heap that evicting this stream releases. */
  int getHeapBytes() {
    return OVERHEAD_BYTES + getBytes().length + getStateBytes();
  }

  /** Returns the heap of the objects that this stream refers to, apart from its name. */
  int getStateBytes() {
    return getCursorBytes() + getTrimBoundaryBytes() + attributes.getHeapBytes();
  }

  /** Returns the heap of the cursors and the metadata. */
  int getOmittableBytes() {
    return getCursorBytes() + attributes.getMetadataHeapBytes();
  }

  int getTrimBoundaryBytes() {
    return firstOffset == 0 ? 0 : TrimBoundary.HEAP_BYTES;
  }

  void setCursors(List<CursorChange> changes) {
    cursors = CursorMap.applyChanges(cursors, changes);
  }

  /** The result has no metadata either. */
  public StreamState getStateWithoutCursors() {
    return createState(Map.of(), StreamMetadata.EMPTY);
  }

  /** Returns the state that clients see. The cursors and the metadata must be loaded. */
  public StreamState getState() {
    return createState(getCursors(), getMetadata());
  }

  private StreamState createState(Map<String, Long> cursorValues, StreamMetadata metadata) {
    return new StreamState(
        getFirstOffset(),
        getNextOffset(),
        isDeleted(),
        cursorValues,
        isClosed(),
        metadata,
        getStartOffset());
  }

  void clearCursors() {
    cursors = null;
  }

  /**
   * Loads the parts that are missing; the others may be newer than {@code stored}. If that is
   * longer than {@code maxBytes} without its metadata, it omits all cursors but the {@code needed}
   * ones. It omits metadata that is longer than {@code maxMetadataBytes}.
   */
  void load(
      byte @Nullable [] stored, int maxBytes, List<CursorChange> needed, int maxMetadataBytes) {
    if (stored != null && !isLoaded(true)) {
      StreamValue value = StreamValueCodec.decode(stored);
      Map<String, Long> storedCursors = StreamValueCodec.decodeCursors(value);
      int storedBytes = stored.length - value.getMetadata().size();
      if (!isLoaded) {
        loadOtherFields(value, maxMetadataBytes);
        nextOffset = value.getNextOffset();
        if (nextOffset > 0) {
          lastTimestamp =
              value.hasLastTimestamp() ? value.getLastTimestamp() : RecordStamp.UNKNOWN.timestamp();
          lastOrdinal = narrowOrdinal(value.getLastOrdinal());
          lastChecksum = value.getLastChecksum();
        }
        cursors = storedCursors.isEmpty() ? null : CursorMap.createPlaceholder(storedBytes);
      } else if (hasOmittedMetadata() && attributes.metadataBytes() <= maxMetadataBytes) {
        attributes = attributes.withLoadedMetadata(StreamAttributes.decodeMetadata(value));
      }
      UnaryOperator<CursorMap> addStored =
          map ->
              storedBytes > maxBytes
                  ? map.addStored(storedCursors, storedBytes, needed)
                  : map.addAllStored(storedCursors);
      if (cursors != null) {
        cursors = addStored.apply(cursors);
      }
      if (overlay != null && overlay.cursors != null) {
        overlay.cursors = addStored.apply(overlay.cursors);
      }
    }
    isLoaded = true;
  }

  /** Encodes the applied state for {@link #loadEvicted}. The stream must be loaded whole. */
  ArrayWriter encodeEvicted() {
    StreamValue.Builder value =
        StreamValue.newBuilder()
            .setFirstOffset(firstOffset)
            .setCursors(StreamValueCodec.encodeCursors(cursors == null ? Map.of() : cursors));
    attributes.writeFields(value);
    trimBoundary.writeFields(value);
    // Every stream has these four fields, and their tags would add an eighth to its entry.
    ArrayWriter output = new ArrayWriter().writeVarint(nextOffset).writeLong(lastTimestamp);
    byte[] otherFields = value.build().toByteArray();
    return output
        .writeByte(lastOrdinal)
        .writeInt(lastChecksum)
        .writeRange(otherFields, 0, otherFields.length);
  }

  void loadEvicted(byte[] encoded) {
    ArrayReader input = new ArrayReader(encoded, 0);
    nextOffset = input.readVarint();
    lastTimestamp = input.readLong();
    lastOrdinal = (byte) input.readByte();
    lastChecksum = input.readInt();
    if (input.isReadable()) {
      StreamValue value = Protos.parse(StreamValue.parser(), encoded, input.getIndex());
      loadOtherFields(value, Integer.MAX_VALUE);
      Map<String, Long> storedCursors = StreamValueCodec.decodeCursors(value);
      cursors =
          storedCursors.isEmpty()
              ? null
              : CursorMap.createPlaceholder(encoded.length).addAllStored(storedCursors);
    }
    isLoaded = true;
  }

  /** Loads all but the cursors and the fields that an append changes. */
  private void loadOtherFields(StreamValue value, int maxMetadataBytes) {
    firstOffset = value.getFirstOffset();
    attributes = StreamAttributes.readFields(value, maxMetadataBytes);
    trimBoundary = TrimBoundary.readFields(value);
  }

  /**
   * The objects that a load can replace. Every change of the stream replaces them too.
   *
   * @param applied the cursors after the applied rows
   * @param published the cursors after all publications
   */
  record LoadedParts(
      @Nullable CursorMap applied, @Nullable CursorMap published, StreamAttributes attributes) {}

  LoadedParts getLoadedParts() {
    return new LoadedParts(cursors, getOverlay().cursors, attributes);
  }

  /**
   * Undoes the load that led from {@code previous} to {@code loaded}, unless the stream has changed
   * since. {@code previous} is null if the stream was not loaded.
   */
  @SuppressWarnings("ReferenceEquality")
  void undoLoad(@Nullable LoadedParts previous, LoadedParts loaded) {
    if (cursors != loaded.applied
        || getOverlay().cursors != loaded.published
        || attributes != loaded.attributes) {
      return;
    }
    if (previous == null) {
      omitState();
      return;
    }
    cursors = previous.applied;
    attributes = previous.attributes;
    if (overlay != null) {
      overlay.cursors = previous.published;
    }
  }

  /** Drops the cursors and the metadata, which must be in the store, until a load needs them. */
  void omitState() {
    if (cursors != null) {
      cursors = CursorMap.createPlaceholder(cursors.getEncodedBytes());
    }
    if (attributes.getMetadataHeapBytes() > 0) {
      attributes = attributes.withLoadedMetadata(null);
    }
  }

  void appendRecord(
      RecentIndex index, int slot, long position, int length, int checksum, long timestamp) {
    long skipEntry = lastEntry - skipDistance;
    lastEntry = index.append(slot, position, length, checksum, timestamp, lastEntry, skipEntry);
    lastOrdinal = narrowOrdinal(RecordStamp.getNextOrdinal(lastTimestamp, lastOrdinal, timestamp));
    lastChecksum = checksum;
    lastTimestamp = timestamp;
    boolean isSkipOffset = nextOffset++ % RecentIndex.SKIP_INTERVAL == 0;
    skipDistance = isSkipOffset ? 0 : (int) Math.min(lastEntry - skipEntry, Integer.MAX_VALUE);
  }

  /** Reads a field in each cache line of this object. */
  long prefetchFields() {
    return hashCode() + changeNumber + otherSubscribers.length;
  }

  long prefetchReferences() {
    byte[] name = getBytes();
    return (name.length == 0 ? 0L : name[name.length - 1]) + getOverlay().prefetchFields();
  }

  long getLastEntry() {
    return lastEntry;
  }

  public int getSubscriberCount() {
    return firstSubscriber == 0 ? 0 : 1 + otherSubscribers.length;
  }

  /**
   * Returns the heap of the subscribers and of this object. The cache charges {@link
   * #getStateBytes}.
   */
  public int getSubscribedBytes() {
    int subscriberCount = getSubscriberCount();
    return subscriberCount == 0
        ? 0
        : OVERHEAD_BYTES + getBytes().length + (subscriberCount == 1 ? 0 : 8 + 8 * subscriberCount);
  }

  public int getSubscriberNode(int index) {
    return (int) (getSubscriber(index) >>> Integer.SIZE);
  }

  public int getSubscriberLoopMask(int index) {
    return (int) getSubscriber(index);
  }

  /** Returns the mask of the node's loops that subscribe to this stream. */
  public int findLoopMask(int nodeId) {
    int index = findSubscriber(nodeId);
    return index < getSubscriberCount() ? getSubscriberLoopMask(index) : 0;
  }

  public void setLoopMask(int nodeId, int loopMask) {
    int count = getSubscriberCount();
    int index = findSubscriber(nodeId);
    if (loopMask != 0) {
      resizeSubscribers(Math.max(count, index + 1));
      setSubscriber(index, (long) nodeId << Integer.SIZE | loopMask);
    } else if (index < count) {
      setSubscriber(index, count == 1 ? 0 : getSubscriber(count - 1));
      resizeSubscribers(count - 1);
    }
  }

  public void clearSubscribers() {
    firstSubscriber = 0;
    otherSubscribers = NO_SUBSCRIBERS;
  }

  private int findSubscriber(int nodeId) {
    int index = 0;
    while (index < getSubscriberCount() && getSubscriberNode(index) != nodeId) {
      index++;
    }
    return index;
  }

  private void resizeSubscribers(int count) {
    if (count - 1 != otherSubscribers.length) {
      otherSubscribers = count <= 1 ? NO_SUBSCRIBERS : Arrays.copyOf(otherSubscribers, count - 1);
    }
  }

  private long getSubscriber(int index) {
    return index == 0 ? firstSubscriber : otherSubscribers[index - 1];
  }

  private void setSubscriber(int index, long subscriber) {
    if (index == 0) {
      firstSubscriber = subscriber;
    } else {
      otherSubscribers[index - 1] = subscriber;
    }
  }
}
