package io.tandemlog.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The Linux calls that the JDK does not offer. None is on a hot path. */
@SuppressWarnings("restricted")
public final class Libc {
  private static final int O_WRONLY_CLOEXEC = 0x80001;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int POPULATE_STEP_BYTES = 2 << 20;

  private static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle FALLOCATE =
      link("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FADVISE =
      link("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MMAP =
      link("mmap", ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle EXIT = link("_exit", JAVA_INT, JAVA_INT);
  private static final MethodHandle MUNMAP = link("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle MADVISE =
      link("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);

  private Libc() {}

  /** Ends the process without running exit handlers. */
  public static void exitProcess(int exitCode) {
    call(EXIT, exitCode);
  }

  /** Reserves the blocks of an existing file. Returns false if that is unsupported or fails. */
  static boolean allocateBlocks(Path path, long bytes) throws IOException {
    int descriptor = openForWriting(path);
    if (descriptor < 0) {
      throw new IOException("cannot open " + path + " to allocate its blocks");
    }
    boolean isAllocated = (int) call(FALLOCATE, descriptor, 0, 0L, bytes) == 0;
    call(CLOSE, descriptor);
    return isAllocated;
  }

  /** Asks the kernel to remove the file's clean pages from its cache. A failure is ignored. */
  static void dropCachedPages(Path path) {
    int descriptor = openForWriting(path);
    if (descriptor >= 0) {
      call(FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
      call(CLOSE, descriptor);
    }
  }

  /**
   * Returns page-aligned memory that, unlike the JDK's, is not resident until it is touched. It is
   * unmapped when unreachable, so a late reader can never touch freed memory.
   */
  static ByteBuffer mapMemory(int bytes) {
    long size = bytes;
    MemorySegment address =
        (MemorySegment) call(MMAP, 0L, size, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (address.address() == -1) {
      throw new OutOfMemoryError("mmap of " + bytes + " bytes failed");
    }
    // A hint: huge pages make direct I/O pin 512 times fewer pages.
    call(MADVISE, address, size, MADV_HUGEPAGE);
    return address
        .reinterpret(size, Arena.ofAuto(), mapping -> call(MUNMAP, mapping, size))
        .asByteBuffer();
  }

  /** Makes {@code memory} resident without changing it, so other threads may be using it. */
  static void populateMemory(ByteBuffer memory) {
    MemorySegment segment = MemorySegment.ofBuffer(memory);
    for (long offset = 0; offset < segment.byteSize(); offset += POPULATE_STEP_BYTES) {
      long bytes = Math.min(POPULATE_STEP_BYTES, segment.byteSize() - offset);
      call(MADVISE, segment.asSlice(offset), bytes, MADV_POPULATE_WRITE);
    }
  }

  /** Frees the pages of {@code memory}, a page-aligned part of a result of {@link #mapMemory}. */
  static void discardMemory(ByteBuffer memory) {
    MemorySegment segment = MemorySegment.ofBuffer(memory);
    call(MADVISE, segment, segment.byteSize(), MADV_DONTNEED);
  }

  /** Returns a descriptor, or -1. */
  private static int openForWriting(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          call(OPEN, arena.allocateFrom(path.toAbsolutePath().toString()), O_WRONLY_CLOEXEC);
    }
  }

  private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("native call " + function + " failed", e);
    }
  }
}
