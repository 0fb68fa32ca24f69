package io.tandemlog.server.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers a thread's scheduling priority. On Linux the JVM ignores {@code Thread.setPriority}. */
final class ThreadNiceness {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadNiceness.class);

  private ThreadNiceness() {}

  /** Adds {@code increment} to the calling thread's nice value, which Linux keeps per thread. */
  @SuppressWarnings("restricted")
  static void raise(int increment) {
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(increment);
    } catch (Throwable e) {
      LOGGER.warn("Cannot lower the priority of a background thread", e);
    }
  }
}
