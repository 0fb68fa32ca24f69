package io.tandemlog.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.BlockEntry;
import io.tandemlog.archive.schema.Footer;
import io.tandemlog.archive.schema.KeyEntry;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.schema.StreamEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Also a Jazzer target. Its input gets valid checksums, which random bytes would never have. */
public final class ArchiveFormatFuzzTest {
  private static final ByteString NAME = ByteString.copyFromUtf8("stream");
  private static final List<Block> BLOCKS =
      List.of(
          Block.newBuilder()
              .addStreams(
                  StreamEntry.newBuilder().setStream(NAME).setFirstOffset(7).setNextOffset(9))
              .build(),
          Block.newBuilder()
              .setRecords(
                  RecordRun.newBuilder()
                      .setStream(NAME)
                      .setFirstOffset(7)
                      .addAllTimestamps(List.of(5L, 6L))
                      .addAllLengths(List.of(1, 2))
                      .setContent(ByteString.copyFromUtf8("abc")))
              .build(),
          Block.newBuilder()
              .addKeys(KeyEntry.newBuilder().setScopedName(NAME).setTimestamp(5).addOffsets(7))
              .build());
  private static final ArchiveFormat.EncodedObject OBJECT =
      ArchiveFormat.encodeObject(ObjectSummary.newBuilder().setPartitionId(3).build(), BLOCKS);

  public static void fuzzerTestOneInput(byte[] input) {
    assertRejectedOrConsistent(ByteString.copyFrom(input));
    assertRejectedOrConsistent(wrapFooter(BLOCKS.get(1).toByteArray(), input));
    assertRejectedOrConsistent(wrapFooter(input, createFooter(input)));
  }

  @Test
  void layoutOfVersionOneIsUnchanged() {
    ByteString stored =
        ByteString.fromHex(
            "120c0a0673747265616d100718090a170a0673747265616d10071a020506220201022a036162631a0d0a0673747265616d10052201070a0210031207080e1542c72fa2121508191507088a931a0673747265616d2007280230061207080f150459ba840000002d6afbdc8d0000000154444d41");

    assertThat(HexFormat.of().formatHex(OBJECT.content()))
        .isEqualTo(HexFormat.of().formatHex(stored.toByteArray()));
    assertThat(ArchiveFormat.decodeObject(OBJECT.reference(), stored)).isEqualTo(BLOCKS);
  }

  @Test
  void footerAloneDescribesTheObject() {
    MemoryObjectStore store = new MemoryObjectStore(1);
    store.putObject("a", OBJECT.content());

    assertThat(ArchiveFormat.readReference(store, "a", OBJECT.content().length))
        .isEqualTo(OBJECT.reference().toBuilder().setName("a").build());
  }

  @Test
  void blockWhoseChecksumIsZeroIsEncoded() {
    List<Block> blocks = List.of(Block.getDefaultInstance());
    ArchiveFormat.EncodedObject object =
        ArchiveFormat.encodeObject(ObjectSummary.getDefaultInstance(), blocks);

    assertThat(
            ArchiveFormat.decodeObject(object.reference(), ByteString.copyFrom(object.content())))
        .isEqualTo(blocks);
    assertIsRejected(object.content());
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsDetected() {
    byte[] content = OBJECT.content();
    for (int index = 0; index < content.length; index++) {
      assertIsRejected(Arrays.copyOf(content, index));
      assertIsRejected(Arrays.copyOfRange(content, index + 1, content.length));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = content.clone();
        damaged[index] ^= (byte) (1 << bit);
        assertIsRejected(damaged);
      }
    }
  }

  @Test
  void mutationsUnderValidChecksumsAreRejectedOrConsistent() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] block = BLOCKS.get(random.nextInt(BLOCKS.size())).toByteArray();
      byte[] input = random.nextBoolean() ? block : createFooter(block);
      for (int count = random.nextInt(4); count > 0; count--) {
        input[random.nextInt(input.length)] = (byte) random.nextInt();
      }
      fuzzerTestOneInput(input);
    }
  }

  private static void assertIsRejected(byte[] content) {
    assertThatThrownBy(
            () -> ArchiveFormat.decodeObject(OBJECT.reference(), ByteString.copyFrom(content)))
        .isInstanceOf(DamagedObjectException.class);
  }

  private static void assertRejectedOrConsistent(ByteString content) {
    try {
      for (Block block : ArchiveFormat.decodeObject("a", content)) {
        RecordRun run = block.getRecords();
        assertThat(run.getTimestampsList()).hasSameSizeAs(run.getLengthsList()).isSorted();
        assertThat(run.getLengthsList().stream().mapToLong(Math::abs).sum())
            .isEqualTo(run.getContent().size());
      }
    } catch (DamagedObjectException e) {
      assertThat(e).hasMessageStartingWith("object a ");
    }
  }

  private static byte[] createFooter(byte[] block) {
    return Footer.newBuilder()
        .addIndex(
            BlockEntry.newBuilder()
                .setLength(block.length)
                .setChecksum(ArchiveFormat.computeChecksum(ByteBuffer.wrap(block))))
        .build()
        .toByteArray();
  }

  private static ByteString wrapFooter(byte[] blocks, byte[] footer) {
    ByteBuffer content =
        ByteBuffer.allocate(blocks.length + footer.length + ArchiveFormat.TRAILER_BYTES);
    content
        .put(blocks)
        .put(footer)
        .putInt(footer.length)
        .putInt(ArchiveFormat.computeChecksum(ByteBuffer.wrap(footer)));
    content.put(
        OBJECT.content(), OBJECT.content().length - content.remaining(), content.remaining());
    return ByteString.copyFrom(content.flip());
  }
}
