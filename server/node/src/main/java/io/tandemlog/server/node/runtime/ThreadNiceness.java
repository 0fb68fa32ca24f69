package io.tandemlog.server.node.runtime;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers a thread's scheduling priority. On Linux the JVM ignores {@code Thread.setPriority}. */
public final class ThreadNiceness {
  private static final int COMPILER_NICENESS = 12;
  private static final int BACKGROUND_NICENESS = 8;
  private static final int PRIO_PROCESS = 0;
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadNiceness.class);

  private ThreadNiceness() {}

  /**
   * Makes the optimizing compiler's threads yield to the loops, if there are more cores than loops.
   * A failover deoptimizes hundreds of methods, and compiling them would take half of the
   * processors. The first tier keeps its priority, because it ends interpretation. See {@code
   * journal/decisions/failover.md}.
   */
  public static void raiseForCompiler(int loopCount) {
    if (loopCount >= Runtime.getRuntime().availableProcessors()) {
      return;
    }
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      MethodHandle setPriority =
          findFunction(
              "setpriority", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
      for (Path task : tasks) {
        if (isCompilerThread(task)) {
          int threadId = Integer.parseInt(task.getFileName().toString());
          setPriority.invokeExact(PRIO_PROCESS, threadId, COMPILER_NICENESS);
        }
      }
    } catch (Throwable e) {
      LOGGER.debug("Cannot lower the priority of the compiler threads", e);
    }
  }

  /** Raises the nice value of the calling thread, which the threads that it creates inherit. */
  public static void raiseForBackgroundWork() {
    try {
      findFunction("nice", ValueLayout.JAVA_INT).invokeExact(BACKGROUND_NICENESS);
    } catch (Throwable e) {
      LOGGER.warn("Cannot lower the priority of a background thread", e);
    }
  }

  private static boolean isCompilerThread(Path task) {
    try {
      return Files.readString(task.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException threadHasEnded) {
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.ofVoid(parameters));
  }
}
