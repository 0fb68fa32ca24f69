package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.ScrubStatus.State;
import io.tandemlog.server.replication.api.SnapshotPart;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the store and then the log, after each start and then periodically. Damage in the log
 * costs single records, which are repaired. The store repairs small damage itself, and otherwise
 * throws, so that the host repairs it. It runs on loop 0. See {@code journal/decisions/scrub.md}.
 */
public final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** The store is read this much faster after a start, because a rolling restart waits for it. */
  private static final int FIRST_STORE_RATE_FACTOR = 4;

  /** Apart from that, the scrub works at most an eighth of the time. */
  private static final int MIN_PAUSE_PER_WORK = 7;

  private final LoopContext context;
  private final ScrubSettings settings;
  private final LogRepair repair;

  /** Damaged bytes stay until their segment is released, so every pass finds them again. */
  private final DamagedRanges reportedRanges = new DamagedRanges();

  private State state = State.VERIFYING_STORE;
  private long remainingBytes;
  private long passStartNanos;

  /** False while the repair only checks again a range whose records it has already replaced. */
  private boolean hasNewDamage;

  /** The start of the last pass that has read everything. */
  private @Nullable Long scannedNanos;

  /** The start of the last such pass whose repairs have finished too. */
  private @Nullable Long verifiedNanos;

  private record Step(Verifier verifier, long readBytes, long remainingBytes) {}

  public Scrubber(LoopContext context, ScrubSettings settings, ScrubTarget target) {
    this.context = context;
    this.settings = settings;
    repair = new LogRepair(context, target, this::onRepaired);
  }

  public void start() {
    context
        .messenger()
        .register(
            DamageNotice.TYPE,
            (_, _, notice) -> {
              hasNewDamage = true;
              repair.addRange(notice.startPosition(), notice.endPosition());
            });
    startPass(FIRST_STORE_RATE_FACTOR * (double) settings.bytesPerSecond());
  }

  /** Tells this node's scrub, from any loop, that a range of the log has failed a verification. */
  public static void reportDamage(LoopContext context, long startPosition, long endPosition) {
    // A read also fails if the cleaner has moved its record meanwhile.
    if (!context.log().isReleased(startPosition)) {
      context
          .messenger()
          .send(
              context.cluster().getLocalNodeId(),
              MessageTargets.CONTROL_LOOP,
              DamageNotice.TYPE,
              new DamageNotice(startPosition, endPosition));
    }
  }

  public ScrubStatus getStatus() {
    boolean isRepairing = repair.isActive() && (hasNewDamage || repair.getDamagedRecordCount() > 0);
    return new ScrubStatus(
        state == State.VERIFIED && isRepairing ? State.REPAIRING_LOG : state,
        remainingBytes,
        verifiedNanos == null
            ? ScrubStatus.NEVER_VERIFIED
            : TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - verifiedNanos),
        repair.getDamagedRecordCount());
  }

  private void startPass(double storeBytesPerSecond) {
    passStartNanos = context.loop().getNanos();
    runSteps(context.store()::openVerifier, storeBytesPerSecond, this::verifyLog);
  }

  private void verifyLog() {
    if (state == State.VERIFYING_STORE) {
      state = State.VERIFYING_LOG;
    }
    runSteps(
        () -> context.log().openVerifier(new LogInspector()),
        (double) settings.bytesPerSecond(),
        this::finishPass);
  }

  private void finishPass() {
    LOGGER.info(
        "The scrub has read the store and the log in {} ms",
        TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - passStartNanos));

    state = State.VERIFIED;
    scannedNanos = passStartNanos;
    if (!repair.isActive()) {
      verifiedNanos = passStartNanos;
    }
    context
        .loop()
        .schedule(
            settings.interval().toNanos(), () -> startPass((double) settings.bytesPerSecond()));
  }

  /** {@code source} blocks, and is called on the worker. */
  private void runSteps(Supplier<Verifier> source, double bytesPerSecond, Runnable onDone) {
    NodeLoop loop = context.loop();
    long startNanos = loop.getNanos();
    loop.runBlocking(
        Priority.MAINTENANCE,
        () -> runStep(source),
        step -> {
          remainingBytes = step.remainingBytes;
          if (remainingBytes == 0) {
            onDone.run();
          } else {
            // Steps take longer on a slow disk or a busy node, where the scrub must back off.
            long workNanos = loop.getNanos() - startNanos;
            long periodNanos = (long) (step.readBytes * 1e9 / bytesPerSecond);
            loop.schedule(
                Math.max(
                    periodNanos - workNanos,
                    (state == State.VERIFYING_STORE ? 1 : MIN_PAUSE_PER_WORK) * workNanos),
                () -> runSteps(step::verifier, bytesPerSecond, onDone));
          }
        });
  }

  private static Step runStep(Supplier<Verifier> source) {
    Verifier verifier = source.get();
    long readBytes = verifier.getRemainingBytes() == 0 ? 0 : verifier.verifyNextPart();
    return new Step(verifier, readBytes, verifier.getRemainingBytes());
  }

  private void onRepaired() {
    verifiedNanos = scannedNanos;
    hasNewDamage = false;
  }

  private void onDamagedLog(long start, long end) {
    if (!reportedRanges.containsRange(start, end)) {
      reportedRanges.addRange(start, end);
      hasNewDamage = true;
      LOGGER.warn("The log is damaged between positions {} and {}", start, end);
      context.counters().increment("scrub.damaged_log");
    }
    repair.addRange(start, end);
  }

  /** Runs on the worker. */
  private final class LogInspector implements SharedLog.DamageInspector {
    @Override
    public boolean isIntactPayload(ByteBuffer payload) {
      return !RecordMover.isDamagedCopy(payload) && !SnapshotPart.isDamagedLogData(payload);
    }

    @Override
    public void onDamagedRange(long start, long end) {

      context.loop().execute(() -> onDamagedLog(start, end));
    }
  }
}
