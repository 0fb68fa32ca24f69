package io.tandemlog.storage.log;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads ranges of the log from its files, through a bounded cache of descriptors. Thread-safe. */
final class SegmentReader implements AutoCloseable {
  static final long ALL_READABLE = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);
  private static final int MAX_OPEN_DIRECT_FILES = 32;
  private static final int MAX_OPEN_BUFFERED_FILES = 96;

  /** At least the number of reading threads, or a read would map and fault in a new buffer. */
  private static final int MAX_IDLE_BUFFERS = 256;

  private static final int BLOCKS_PER_READ = 64;

  private final BlockDirectory directory;
  private final SegmentFiles files;
  private final FrameFormat format;
  private final int segmentBytes;
  private final boolean isBuffered;
  private final ArrayBlockingQueue<ByteBuffer> idleBuffers =
      new ArrayBlockingQueue<>(MAX_IDLE_BUFFERS);

  /** Least recently used first. Threads share a file, because reads are positional. */
  private final LinkedHashMap<Long, SharedFile> openFiles =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private boolean isClosed;
  private volatile LongConsumer readErrorListener = _ -> {};

  /** The cache holds one reference, and each running read another. */
  private static final class SharedFile {
    final BlockFile file;
    final AtomicInteger referenceCount = new AtomicInteger(1);

    SharedFile(BlockFile file) {
      this.file = file;
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) {
        file.close();
      }
    }
  }

  SegmentReader(
      BlockDirectory directory, SegmentFiles files, FrameFormat format, boolean isBuffered) {
    this.isBuffered = isBuffered;
    this.directory = directory;
    this.files = files;
    this.format = format;
    this.segmentBytes = files.getManifest().segmentBytes();
  }

  ByteBuffer allocateBuffer(int bytes) {
    return directory.allocateBuffer(bytes);
  }

  void discardBuffer(ByteBuffer buffer) {
    directory.discardMemory(buffer);
  }

  /** Sets what receives the position of each unreadable block. It may throw to end the read. */
  void setReadErrorListener(LongConsumer listener) {
    readErrorListener = listener;
  }

  /** Passes any range to {@code sink} in pieces. */
  void readRange(long position, int length, Consumer<ByteBuffer> sink) {
    ByteBuffer buffer = idleBuffers.poll();
    if (buffer == null) {
      buffer = directory.allocateBuffer(BLOCKS_PER_READ * format.blockBytes());
    }
    for (long next = position, end = position + length; next < end; ) {
      long readStart = format.alignDown(next);
      long readEnd = Math.min(format.alignUp(end), readStart + buffer.capacity());
      readBlocks(readStart, buffer.slice(0, (int) (readEnd - readStart)));
      int pieceBytes = (int) (Math.min(end, readEnd) - next);
      sink.accept(buffer.slice((int) (next - readStart), pieceBytes));
      next += pieceBytes;
    }
    idleBuffers.offer(buffer);
  }

  /**
   * Fills the aligned {@code buffer} from the aligned {@code position}. An unreadable block reads
   * as zeros, which fail every checksum. Returns the end of the last such block, or {@link
   * #ALL_READABLE}.
   */
  long readBlocks(long position, ByteBuffer buffer) {
    long unreadableEnd = ALL_READABLE;
    for (int index = 0; index < buffer.limit(); ) {
      long start = position + index;
      int bytes = (int) Math.min(buffer.limit() - index, segmentBytes - start % segmentBytes);
      try {
        readFromSegment(start, buffer.slice(index, bytes));
      } catch (CorruptionException e) {
        if (files.markUnreadable(start / segmentBytes)) {
          LOGGER.warn("A part of the log is unreadable: {}", e.getMessage());
        }
        unreadableEnd = Math.max(unreadableEnd, readEachBlock(start, buffer.slice(index, bytes)));
      }
      index += bytes;
    }
    return unreadableEnd;
  }

  private long readEachBlock(long position, ByteBuffer buffer) {
    int blockBytes = format.blockBytes();
    long unreadableEnd = ALL_READABLE;
    for (int index = 0; index < buffer.limit(); index += blockBytes) {
      try {
        readFromSegment(position + index, buffer.slice(index, blockBytes));
      } catch (CorruptionException _) {
        readErrorListener.accept(position + index);
        buffer.put(index, new byte[blockBytes]);
        unreadableEnd = position + index + blockBytes;
      }
    }
    return unreadableEnd;
  }

  private void readFromSegment(long position, ByteBuffer buffer) {
    long segment = position / segmentBytes;
    SharedFile shared = acquireFile(segment);
    try {
      shared.file.read(position % segmentBytes, buffer);
    } catch (RuntimeException e) {
      discardFile(segment, shared);
      throw e;
    } finally {
      shared.releaseReference();
    }
  }

  /** Returns the last batch boundary from {@code lowest} to {@code highest}, or -1. */
  long findBatchBoundary(long lowest, long highest) {
    int blockBytes = format.blockBytes();
    ByteBuffer blocks = ByteBuffer.allocate(BLOCKS_PER_READ * blockBytes);
    for (long end = format.alignDown(highest); end >= lowest; ) {
      long start = Math.max(lowest - blockBytes, end - blocks.capacity());
      readRange(start, (int) (end - start), blocks.clear()::put);
      for (; end > start; end -= blockBytes) {
        int index = (int) (end - start) - FrameFormat.TRAILER_BYTES;
        if (format.decodeTrailer(end, blocks, index) != null) {
          return end;
        }
      }
    }
    return -1;
  }

  /** Returns the first batch boundary from {@code lowest} to {@code highest}, or -1. */
  long findFirstBatchBoundary(long lowest, long highest) {
    int blockBytes = format.blockBytes();
    ByteBuffer blocks =
        ByteBuffer.allocate(
            Math.clamp(highest - lowest + blockBytes, 0, BLOCKS_PER_READ * blockBytes));
    for (long end = format.alignUp(lowest); end <= highest; ) {
      long start = end - blockBytes;
      int length = (int) Math.min(blocks.capacity(), format.alignDown(highest) - start);
      readRange(start, length, blocks.clear()::put);
      for (; end <= start + length; end += blockBytes) {
        int index = (int) (end - start) - FrameFormat.TRAILER_BYTES;
        if (format.decodeTrailer(end, blocks, index) != null) {
          return end;
        }
      }
    }
    return -1;
  }

  /** Closes the files of released segments, whose space a descriptor would keep allocated. */
  synchronized void closeReleasedFiles() {
    for (var iterator = openFiles.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Long, SharedFile> entry = iterator.next();
      if (!isCacheable(entry.getKey())) {
        entry.getValue().releaseReference();
        iterator.remove();
      }
    }
  }

  /** Makes later reads open their files again, because one may have been replaced. */
  synchronized void closeCachedFiles() {
    openFiles.values().forEach(SharedFile::releaseReference);
    openFiles.clear();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeCachedFiles();
  }

  private SharedFile acquireFile(long segment) {
    synchronized (this) {
      SharedFile cached = openFiles.get(segment);
      if (cached != null) {
        cached.referenceCount.incrementAndGet();
        return cached;
      }
    }
    SharedFile opened =
        new SharedFile(
            isBuffered ? files.openBufferedSegment(segment) : files.openSegment(segment));
    cacheFile(segment, opened);
    return opened;
  }

  private synchronized void cacheFile(long segment, SharedFile opened) {
    if (isCacheable(segment) && openFiles.putIfAbsent(segment, opened) == null) {
      opened.referenceCount.incrementAndGet();
      if (openFiles.size() > (isBuffered ? MAX_OPEN_BUFFERED_FILES : MAX_OPEN_DIRECT_FILES)) {
        openFiles.pollFirstEntry().getValue().releaseReference();
      }
    }
  }

  /** A failed read may have closed the channel, so the next one opens the file again. */
  private synchronized void discardFile(long segment, SharedFile failed) {
    if (openFiles.remove(segment, failed)) {
      failed.releaseReference();
    }
  }

  private boolean isCacheable(long segment) {
    return !isClosed && !files.getManifest().isSegmentReleased(segment);
  }
}
