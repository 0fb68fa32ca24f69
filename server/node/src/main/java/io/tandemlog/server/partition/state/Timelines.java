package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.messages.operation.Dependency;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A partition's current <em>timeline</em>, and those that led to it. A new one starts after each
 * election without proof, because a restore cannot be told from a reboot. Whoever knows more of a
 * timeline than its recorded end has seen data that is lost. See {@code
 * journal/decisions/timelines.md}.
 *
 * @param id 0 at first. Then the timeline's number, above random bits that differ between copies.
 * @param unprovenTerm the value of {@code Replica.getUnprovenTerm} when it started
 * @param epoch the partition's {@link RecoveryNumbers epoch} when it started
 * @param status the outcome of the last comparison with the other partitions
 * @param minCheckedId the loss of entries of a lower timeline is accepted, or no longer detected
 * @param ancestors the latest ended timelines, oldest first
 */
public record Timelines(
    long id,
    long unprovenTerm,
    int epoch,
    TimelineStatus status,
    long minCheckedId,
    List<Ancestor> ancestors) {
  static final Timelines FIRST = new Timelines(0, 0, 0, TimelineStatus.VERIFIED, 0, List.of());

  private static final int MAX_ANCESTOR_COUNT = 64;
  private static final int RANDOM_BITS = 40;

  /** Only a reboot raises the number by 1, so the numbers show a restore without a stored flag. */
  private static final int RESTORE_INCREMENT = 2;

  /**
   * An ended timeline.
   *
   * @param ceiling no record that it has delivered has a higher timestamp, and every later
   *     transaction has
   */
  public record Ancestor(long id, long lastEntryIndex, long ceiling) {}

  /** Returns a number that is higher for each later timeline. */
  public static int getNumber(long id) {
    return (int) (id >>> RANDOM_BITS);
  }

  /**
   * Ends the current timeline. A higher {@code newEpoch} means that an operator has accepted the
   * loss of data, so the successor needs no verification.
   */
  public Timelines createSuccessor(
      long newUnprovenTerm,
      int newEpoch,
      boolean isRestored,
      long lastEntryIndex,
      long ceiling,
      RandomGenerator random) {
    boolean isRecovered = newEpoch > epoch;
    // Data format 4 stored no epoch here, so the current timeline may already have had the new one.
    int keptCount = isRecovered ? 0 : Math.min(ancestors.size(), MAX_ANCESTOR_COUNT - 1);
    List<Ancestor> kept =
        new ArrayList<>(ancestors.subList(ancestors.size() - keptCount, ancestors.size()));
    kept.add(new Ancestor(id, lastEntryIndex, ceiling));
    // Other partitions may depend on lost timelines, which a recovery's id must exceed.
    int increment = isRecovered ? MAX_ANCESTOR_COUNT : isRestored ? RESTORE_INCREMENT : 1;
    long number = getNumber(id) + (long) increment;
    long newId = number << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
    return new Timelines(
        newId,
        newUnprovenTerm,
        newEpoch,
        isRecovered ? TimelineStatus.VERIFIED : isVerified() ? TimelineStatus.UNVERIFIED : status,
        isRecovered ? newId : Math.max(minCheckedId, kept.getFirst().id),
        kept);
  }

  /** Returns whether it needs no further comparison with the other partitions. */
  public boolean isVerified() {
    return status == TimelineStatus.VERIFIED;
  }

  public Timelines withStatus(TimelineStatus newStatus) {
    return new Timelines(id, unprovenTerm, epoch, newStatus, minCheckedId, ancestors);
  }

  /** Returns whether this partition, with entries up to {@code lastEntryIndex}, has lost one. */
  public boolean lacksEntry(Dependency dependency, long lastEntryIndex) {
    if (dependency.timelineId() == id) {
      return dependency.entryIndex() > lastEntryIndex;
    }
    return dependency.timelineId() >= minCheckedId
        && ancestors.stream()
            .noneMatch(
                ancestor ->
                    ancestor.id == dependency.timelineId()
                        && ancestor.lastEntryIndex >= dependency.entryIndex());
  }

  /** Returns whether {@code earlierId} has led to this timeline without a restore or a recovery. */
  public boolean continuesTimeline(long earlierId) {
    int index = ancestors.stream().map(Ancestor::id).toList().indexOf(earlierId);
    return index >= 0 && getNumber(id) - getNumber(earlierId) == ancestors.size() - index;
  }

  public @Nullable Ancestor findAncestor(long ancestorId) {
    return ancestors.stream()
        .filter(ancestor -> ancestor.id == ancestorId)
        .findFirst()
        .orElse(null);
  }

  public static Timelines read(ByteBuf input) {
    List<Ancestor> ancestors = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      ancestors.add(new Ancestor(Wire.readVarint(input), Wire.readVarint(input), input.readLong()));
    }
    return new Timelines(
        Wire.readVarint(input),
        Wire.readVarint(input),
        Wire.readVarintAsInt(input),
        TimelineStatus.read(input),
        Wire.readVarint(input),
        ancestors);
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, ancestors.size());
    for (Ancestor ancestor : ancestors) {
      Wire.writeVarint(output, ancestor.id);
      Wire.writeVarint(output, ancestor.lastEntryIndex);
      output.writeLong(ancestor.ceiling);
    }
    Wire.writeVarint(output, id);
    Wire.writeVarint(output, unprovenTerm);
    Wire.writeVarint(output, epoch);
    status.write(output);
    Wire.writeVarint(output, minCheckedId);
  }
}
