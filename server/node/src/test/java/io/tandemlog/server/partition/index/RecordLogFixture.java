package io.tandemlog.server.partition.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** A log of small records, whose reads are counted. */
class RecordLogFixture {
  static final long FIRST_OFFSET = 100;

  final MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
  SharedLog log = storage.getLog();
  final List<byte[]> records = new ArrayList<>();
  final List<Long> positions = new ArrayList<>();

  /** The length of each call of {@link SharedLog#read} by the reader. */
  final List<Integer> readLengths = new ArrayList<>();

  /** False for an index of data formats 1 to 4. */
  boolean hasChecksums = true;

  RecordLogFixture() {
    log.recover(0, (_, _) -> {});
  }

  IndexChunk createChunk() {
    IndexChunk chunk = new IndexChunk(FIRST_OFFSET, records.size());
    for (int i = 0; i < records.size(); i++) {
      int checksum =
          hasChecksums
              ? Unpooled.wrappedBuffer(records.get(i)).getInt(0)
              : StoredRecord.UNKNOWN_CHECKSUM;
      chunk.set(FIRST_OFFSET + i, positions.get(i), records.get(i).length, checksum, i);
    }
    return chunk;
  }

  SharedLog observeLog() {
    return (SharedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SharedLog.class},
            (_, method, arguments) -> {
              if (method.getName().equals("read")) {
                readLengths.add((Integer) arguments[1]);
              }
              return method.invoke(log, arguments);
            });
  }

  /** The block of the first record overwrites that of the second. */
  void appendThreeRecordsAndMisdirectFirst() {
    for (int i = 0; i < 3; i++) {
      appendRecords(1);
      storage.commitAll();
    }
    storage.copyLogBlock(positions.get(0), positions.get(1));
    storage.close();
    log = storage.getLog();
    log.recover(positions.get(2), (_, _) -> {});
  }

  void appendRecords(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      appendRecord(encodeRecord());
    }
  }

  void appendRecord(byte[] record) {
    records.add(record);
    positions.add(log.append(Unpooled.wrappedBuffer(record)));
  }

  byte[] encodeRecord() {
    ArrayWriter prefix = new ArrayWriter().writeLong(0).writeLong(0);
    ByteBuf content = Unpooled.copiedBuffer("record " + records.size(), UTF_8);
    ByteBuf output = Unpooled.buffer();
    int checksum = StoredRecord.computeChecksum(new CRC32C(), prefix, content.nioBuffer());
    StoredRecord.write(
        output,
        checksum,
        prefix,
        content,
        prefix.getSize() + StoredRecord.CHECKSUM_BYTES + content.readableBytes());
    return ByteBufUtil.getBytes(output);
  }
}
