package io.tandemlog.bench.fault;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tandemlog.bench.load.RunClock;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.random.RandomGenerator;

/** Stops and resumes a process in short slices, as a host does that is short of CPUs. */
final class CpuStarvation {
  private static final long MIN_SLICE_MICROS = 5_000;
  private static final long MAX_SLICE_MICROS = 30_000;

  // The numbers of Linux on x86-64 and arm64.
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  // Starting the kill program would take as long as a slice.
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private CpuStarvation() {}

  /** Keeps {@code process} stopped for {@code stoppedShare} of the time until {@code endMicros}. */
  static void starveProcess(
      ProcessHandle process,
      double stoppedShare,
      long endMicros,
      RunClock clock,
      RandomGenerator random)
      throws InterruptedException {
    long startMicros = clock.getMicros();
    long stoppedMicros = 0;
    while (stoppedShare > 0 && clock.getMicros() < endMicros && process.isAlive()) {
      long sliceStartMicros = clock.getMicros();
      sendSignal(process, SIGSTOP);
      try {
        clock.sleepUntil(sliceStartMicros + random.nextLong(MIN_SLICE_MICROS, MAX_SLICE_MICROS));
      } finally {
        sendSignal(process, SIGCONT);
      }
      // The measured total keeps the share exact although sleeps last longer than requested.
      stoppedMicros += clock.getMicros() - sliceStartMicros;
      clock.sleepUntil(
          (long)
              Math.min(
                  (double) endMicros,
                  (double) startMicros + (double) stoppedMicros / stoppedShare));
    }
  }

  private static void sendSignal(ProcessHandle process, int signal) {
    int result;
    try {
      result = (int) KILL.invokeExact((int) process.pid(), signal);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call kill", e);
    }
    if (result != 0 && process.isAlive()) {
      throw new IllegalStateException("cannot send signal " + signal + " to pid " + process.pid());
    }
  }
}
