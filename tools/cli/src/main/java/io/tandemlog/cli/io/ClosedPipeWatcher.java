package io.tandemlog.cli.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Notices a closed standard output without a write, so that an idle "follow | head" ends. */
public final class ClosedPipeWatcher {
  private static final int STANDARD_OUTPUT = 1;

  /** An exiting JVM waits up to 300 ms for a thread to return from native code. */
  private static final int POLL_TIMEOUT_MILLIS = 50;

  private ClosedPipeWatcher() {}

  /** Calls {@code listener} on another thread once the reader of standard output has closed it. */
  public static void startWatching(Console console, Runnable listener) {
    if (console.isProcessOutput()) {
      Thread.ofPlatform()
          .name("closed-pipe-watcher")
          .daemon()
          .start(
              () -> {
                if (awaitClosedOutput()) {
                  listener.run();
                }
              });
    }
  }

  /** Calls poll(2) with no requested event, which then reports only an error or a hang-up. */
  private static boolean awaitClosedOutput() {
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle poll =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("poll"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
      MemorySegment pollDescriptor = arena.allocateFrom(JAVA_INT, STANDARD_OUTPUT, 0);
      int readyCount = 0;
      while (readyCount == 0) {
        readyCount = (int) poll.invokeExact(pollDescriptor, 1L, POLL_TIMEOUT_MILLIS);
      }
      return readyCount > 0;
    } catch (Throwable e) {
      // The next write still notices the closed pipe.
      return false;
    }
  }
}
