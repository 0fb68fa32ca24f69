package io.tandemlog.server.partition.state;

import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.WriteConditions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's write to one stream, in a leader's overlay. */
public final class PendingWrite {
  public static final long UNPUBLISHED = -1;

  public final TransactionId transaction;
  public final Stream stream;
  public final @Nullable WriteConditions conditions;

  /** The stream's index in the transaction, and so in its result. */
  public final int streamIndex;

  public final int recordCount;

  /** The log position of the transaction's payload, once the write is published. */
  public long payloadPosition;

  /** The offset of the first record, once the write is published. */
  public long offset = UNPUBLISHED;

  /** The distance of the first record from the start of the transaction's payload. */
  int payloadIndex;

  // The encoded PREPARE, the write's index among its writes, and indexes into the encoding.
  final byte[] encoded;
  private final int lengthsIndex;
  private final boolean hasChecksums;
  int writeIndex;
  int startIndex;
  int endIndex;

  /** The leader's clock at its PREPARE row, which is at most its proposal. */
  long prepareMicros;

  /** The proposal, until the commit timestamp takes effect. */
  long timestamp;

  int heapIndex;

  /** Receives published records. */
  public interface RecordVisitor {
    /** The record is {@code length} bytes at {@code position} in the log. */
    void onRecord(
        Stream stream, long offset, long timestamp, long position, int length, int checksum);
  }

  private PendingWrite(TransactionId transaction, Stream stream, byte[] encoded, StreamWrite view) {
    this.encoded = encoded;
    this.transaction = transaction;
    this.stream = stream;
    conditions = view.getConditions();
    streamIndex = view.getStreamIndex();
    recordCount = view.getRecordCount();
    lengthsIndex = view.getLengthsIndex();
    hasChecksums = view.hasChecksums();
  }

  /** Decodes the writes of PREPAREs, and resolves their streams, which may not be loaded. */
  public static final class Parser {
    private final StreamWrite view = new StreamWrite();
    private final StreamCache streams;

    public Parser(StreamCache streams) {
      this.streams = streams;
    }

    public PendingWrite[] parseWrites(TransactionId transaction, Prepare prepare) {
      byte[] encoded = prepare.getEncoded();
      ArrayReader input = new ArrayReader(encoded, prepare.getWritesIndex());
      PendingWrite[] writes = new PendingWrite[prepare.writeCount];
      int payloadIndex = 0;
      for (int i = 0; i < writes.length; i++) {
        int startIndex = input.getIndex();
        view.read(input);
        int nameHash =
            i == 0
                ? prepare.getFirstNameHash()
                : StreamName.readHash(new ArrayReader(encoded, startIndex));
        Stream stream =
            streams.getForWrite(encoded, view.getNameIndex(), view.getNameLength(), nameHash);
        PendingWrite write = new PendingWrite(transaction, stream, encoded, view);
        write.writeIndex = i;
        write.startIndex = startIndex;
        write.endIndex = input.getIndex();
        write.payloadIndex = payloadIndex;
        payloadIndex += (int) view.getPayloadBytes();
        writes[i] = write;
      }
      return writes;
    }
  }

  /** Visits the records of this published write. */
  public void visitRecords(RecordVisitor visitor) {
    ArrayReader reader = new ArrayReader(encoded, lengthsIndex);
    long position = payloadPosition + payloadIndex;
    for (int i = 0; i < recordCount; i++) {
      int length = reader.readVarintAsInt();
      int checksum = StreamWrite.readChecksum(reader, hasChecksums);
      visitor.onRecord(stream, offset + i, timestamp, position, length, checksum);
      position += length;
    }
  }

  /** Like {@link StreamCache#prefetchStream}, for all that publishing this write reads. */
  public long prefetchState(int pass) {
    return switch (pass) {
      case 0 -> payloadPosition + heapIndex + encoded.length;
      case 1 -> stream.prefetchFields() + encoded[startIndex] + encoded[endIndex - 1];
      default -> stream.prefetchReferences();
    };
  }

  public long getPrepareMicros() {
    return prepareMicros;
  }

  /** Returns the commit timestamp, or a lower bound of it. */
  public long getTimestamp() {
    return timestamp;
  }

  /** Returns whether the stream has all in memory that this write reads or changes. */
  public boolean isStreamLoaded() {
    return stream.isLoadedFor(getCursorChanges())
        && !(setsMetadata() && stream.hasOmittedMetadata());
  }

  /** Such a write needs the previous metadata, for snapshots at an earlier timestamp. */
  public boolean setsMetadata() {
    return conditions != null && conditions.changes().metadata() != null;
  }

  /** Returns whether it appends or closes. */
  public boolean usesNextOffset() {
    return recordCount > 0 || getChanges().isClose();
  }

  public StreamChanges getChanges() {
    return conditions == null ? StreamChanges.NONE : conditions.changes();
  }

  List<CursorChange> getCursorChanges() {
    return conditions == null ? List.of() : conditions.cursors();
  }
}
