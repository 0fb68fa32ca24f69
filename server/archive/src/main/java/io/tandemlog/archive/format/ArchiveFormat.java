package io.tandemlog.archive.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.BlockEntry;
import io.tandemlog.archive.schema.Footer;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * An object is its blocks, its footer, and {@code footer_length:u32 footer_crc32c:u32 version:u32
 * magic:u32}. The methods that decode throw {@link DamagedObjectException}.
 */
public final class ArchiveFormat {
  /** The size at which a writer should end a block. */
  public static final int TARGET_BLOCK_BYTES = 64 << 10;

  static final int TRAILER_BYTES = 4 * Integer.BYTES;

  /** Readers ignore unknown fields, so a field that they must not ignore needs a new version. */
  private static final int VERSION = 1;

  private static final int MAGIC = 0x54444D41; // "TDMA"

  private ArchiveFormat() {}

  /** {@code reference} has no name yet. */
  @SuppressWarnings("ArrayRecordComponent")
  public record EncodedObject(byte[] content, ObjectReference reference) {}

  private record Trailer(int footerPosition, int footerBytes, int checksum) {}

  public static EncodedObject encodeObject(ObjectSummary summary, List<Block> blocks) {
    // Any checksum other than 0 takes the same room, so the content is allocated once.
    Footer.Builder footer = Footer.newBuilder().setSummary(summary);
    blocks.forEach(block -> footer.addIndex(describeBlock(block).setChecksum(1)));
    int blockBytes = blocks.stream().mapToInt(Block::getSerializedSize).sum();
    byte[] content = new byte[blockBytes + footer.build().getSerializedSize() + TRAILER_BYTES];
    int position = 0;
    for (int index = 0; index < blocks.size(); index++) {
      footer.getIndexBuilder(index).setChecksum(writeMessage(blocks.get(index), content, position));
      position += blocks.get(index).getSerializedSize();
    }
    Footer finalFooter = footer.build();
    int checksum = writeMessage(finalFooter, content, position);
    int size = position + finalFooter.getSerializedSize() + TRAILER_BYTES;
    ByteBuffer.wrap(content, size - TRAILER_BYTES, TRAILER_BYTES)
        .putInt(finalFooter.getSerializedSize())
        .putInt(checksum)
        .putInt(VERSION)
        .putInt(MAGIC);
    return new EncodedObject(
        size == content.length ? content : Arrays.copyOf(content, size),
        ObjectReference.newBuilder()
            .setSize(size)
            .setChecksum(checksum)
            .setSummary(summary)
            .build());
  }

  /** Verifies every byte of {@code content}, and that it is the object of {@code reference}. */
  public static List<Block> decodeObject(ObjectReference reference, ByteString content) {
    if (parseTrailer(reference.getName(), content, content.size()).checksum
        != reference.getChecksum()) {
      throw new DamagedObjectException(
          reference.getName(), "has another checksum than its manifest states");
    }
    return decodeObject(reference.getName(), content);
  }

  /** Verifies every byte of {@code content}. The blocks share its memory. */
  public static List<Block> decodeObject(String name, ByteString content) {
    Trailer trailer = parseTrailer(name, content, content.size());
    ByteString footer = content.substring(trailer.footerPosition, content.size() - TRAILER_BYTES);
    List<BlockEntry> index =
        parseMessage(name, Footer.parser(), footer, trailer.checksum).getIndexList();
    if (sumUnsigned(index.stream().mapToInt(BlockEntry::getLength)) != trailer.footerPosition) {
      throw new DamagedObjectException(name, "has another size than its index states");
    }
    List<Block> blocks = new ArrayList<>();
    int position = 0;
    for (BlockEntry entry : index) {
      ByteString bytes = content.substring(position, position + entry.getLength());
      Block block = parseMessage(name, Block.parser(), bytes, entry.getChecksum());
      if (!isWellFormed(block)) {
        throw new DamagedObjectException(name, "has an invalid block at position " + position);
      }
      blocks.add(block);
      position += entry.getLength();
    }
    return blocks;
  }

  /** Describes an object of {@code size} bytes from its footer alone. Blocks. */
  public static ObjectReference readReference(ObjectStore store, String name, long size) {
    Trailer trailer = readTrailer(store, name, size);
    return ObjectReference.newBuilder()
        .setName(name)
        .setSize((int) size)
        .setChecksum(trailer.checksum)
        .setSummary(readFooter(store, name, trailer).getSummary())
        .build();
  }

  /** Returns the entries of the blocks of an object of {@code size} bytes. Blocks. */
  public static List<BlockEntry> readIndex(ObjectStore store, String name, long size) {
    return readFooter(store, name, readTrailer(store, name, size)).getIndexList();
  }

  private static Trailer readTrailer(ObjectStore store, String name, long size) {
    ByteString tail =
        size < TRAILER_BYTES
            ? ByteString.EMPTY
            : readBytes(store, name, size - TRAILER_BYTES, TRAILER_BYTES);
    return parseTrailer(name, tail, size);
  }

  private static Footer readFooter(ObjectStore store, String name, Trailer trailer) {
    ByteString footer = readBytes(store, name, trailer.footerPosition, trailer.footerBytes);
    return parseMessage(name, Footer.parser(), footer, trailer.checksum);
  }

  /** Blocks. */
  public static ByteString readBytes(ObjectStore store, String name, long position, int length) {
    return length <= 0
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(store.readRange(name, position, length));
  }

  private static BlockEntry.Builder describeBlock(Block block) {
    BlockEntry.Builder entry = BlockEntry.newBuilder().setLength(block.getSerializedSize());
    RecordRun run = block.getRecords();
    return run.getTimestampsCount() == 0
        ? entry
        : entry
            .setStream(run.getStream())
            .setFirstOffset(run.getFirstOffset())
            .setRecordCount(run.getTimestampsCount())
            .setLastTimestamp(run.getTimestampsList().getLast());
  }

  /** Returns the checksum. */
  private static int writeMessage(MessageLite message, byte[] content, int position) {
    try {
      message.writeTo(
          CodedOutputStream.newInstance(content, position, message.getSerializedSize()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return computeChecksum(ByteBuffer.wrap(content, position, message.getSerializedSize()));
  }

  /** {@code tail} is the end of an object of {@code size} bytes. */
  private static Trailer parseTrailer(String name, ByteString tail, long size) {
    ByteBuffer fields =
        tail.substring(Math.max(0, tail.size() - TRAILER_BYTES)).asReadOnlyByteBuffer().slice();
    if (size > Integer.MAX_VALUE
        || fields.limit() < TRAILER_BYTES
        || fields.getInt(TRAILER_BYTES - Integer.BYTES) != MAGIC) {
      throw new DamagedObjectException(name, "is truncated, or is not in Tandem's archive format");
    }
    int footerBytes = fields.getInt();
    int checksum = fields.getInt();
    int version = fields.getInt();
    if (version != VERSION) {
      throw new DamagedObjectException(
          name,
          "has archive format %d, expected %d; it is damaged or from a later release"
              .formatted(version, VERSION));
    } else if (footerBytes < 0 || footerBytes > size - TRAILER_BYTES) {
      throw new DamagedObjectException(name, "has a damaged footer length");
    }
    return new Trailer((int) size - TRAILER_BYTES - footerBytes, footerBytes, checksum);
  }

  private static <M> M parseMessage(String name, Parser<M> parser, ByteString bytes, int checksum) {
    if (computeChecksum(bytes.asReadOnlyByteBuffer()) != checksum) {
      throw new DamagedObjectException(name, "is damaged: a checksum does not match");
    }
    try {
      CodedInputStream input = bytes.newCodedInput();
      input.enableAliasing(true);
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedObjectException(name, "is malformed: " + e.getMessage());
    }
  }

  private static boolean isWellFormed(Block block) {
    return (!block.hasRecords() || isWellFormed(block.getRecords()))
        && block.getStreamsList().stream()
            .allMatch(
                stream ->
                    isStreamName(stream.getStream())
                        && stream.getFirstOffset() >= 0
                        && stream.getNextOffset() >= stream.getFirstOffset());
  }

  private static boolean isWellFormed(RecordRun run) {
    int count = run.getTimestampsCount();
    return isStreamName(run.getStream())
        && run.getFirstOffset() >= 0
        && run.getFirstOffset() + count > run.getFirstOffset()
        && run.getLengthsCount() == count
        && sumUnsigned(IntStream.range(0, count).map(run::getLengths)) == run.getContent().size()
        && IntStream.range(0, count)
            .allMatch(
                index ->
                    run.getTimestamps(index) >= (index == 0 ? 0 : run.getTimestamps(index - 1)));
  }

  private static boolean isStreamName(ByteString name) {
    return Names.checkName("stream name", name.toByteArray()) == null;
  }

  private static long sumUnsigned(IntStream values) {
    return values.mapToLong(Integer::toUnsignedLong).sum();
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
