package io.tandemlog.storage.log;

import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;

/** Reads ranges of the log from its files, through a bounded cache of descriptors. Thread-safe. */
final class SegmentReader implements AutoCloseable {
  private static final int MAX_IDLE_FILES = 64;
  private static final int MAX_IDLE_BUFFERS = 16;
  private static final int BLOCKS_PER_READ = 64;

  private final BlockDirectory directory;
  private final SegmentFiles files;
  private final FrameFormat format;
  private final int segmentBytes;
  private final ArrayBlockingQueue<ByteBuffer> idleBuffers =
      new ArrayBlockingQueue<>(MAX_IDLE_BUFFERS);

  /** Files that no thread is using, least recently used first. A reader takes its file out. */
  private final LinkedHashMap<Long, BlockFile> idleFiles = new LinkedHashMap<>();

  private boolean isClosed;

  SegmentReader(BlockDirectory directory, SegmentFiles files, FrameFormat format) {
    this.directory = directory;
    this.files = files;
    this.format = format;
    this.segmentBytes = files.getManifest().segmentBytes();
  }

  ByteBuffer allocateBuffer(int bytes) {
    return directory.allocateBuffer(bytes);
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

  /** Fills the aligned {@code buffer} from the aligned {@code position}. */
  void readBlocks(long position, ByteBuffer buffer) {
    for (int index = 0; index < buffer.limit(); ) {
      long segment = (position + index) / segmentBytes;
      long offset = (position + index) % segmentBytes;
      int bytes = (int) Math.min(buffer.limit() - index, segmentBytes - offset);
      BlockFile file = takeFile(segment);
      try {
        file.read(offset, buffer.slice(index, bytes));
      } catch (RuntimeException e) {
        file.close();
        throw e;
      }
      returnFile(segment, file);
      index += bytes;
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

  /** Closes the files of released segments, whose space a descriptor would keep allocated. */
  synchronized void closeReleasedFiles() {
    for (var iterator = idleFiles.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Long, BlockFile> entry = iterator.next();
      if (!isCacheable(entry.getKey())) {
        entry.getValue().close();
        iterator.remove();
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeReleasedFiles();
  }

  private BlockFile takeFile(long segment) {
    BlockFile file;
    synchronized (this) {
      file = idleFiles.remove(segment);
    }
    return file != null ? file : files.openSegment(segment);
  }

  private synchronized void returnFile(long segment, BlockFile file) {
    if (!isCacheable(segment) || idleFiles.putIfAbsent(segment, file) != null) {
      file.close();
    } else if (idleFiles.size() > MAX_IDLE_FILES) {
      idleFiles.pollFirstEntry().getValue().close();
    }
  }

  private boolean isCacheable(long segment) {
    return !isClosed && segment >= files.getManifest().getStartSegment();
  }
}
