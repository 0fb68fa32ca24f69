package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The messages between the {@link RetentionCoordinator} and the partitions' leaders. */
public final class RetentionMessages {
  private RetentionMessages() {}

  /**
   * Asks a leader to stop trimming under any version but {@code policyVersion}, and to report.
   *
   * @param prefixes the rules whose histograms to report, or none for the totals of all rules
   */
  public record Poll(long pollId, long policyVersion, List<String> prefixes) {
    public static final MessageType<Poll> TYPE =
        MessageType.of(MessageId.RETENTION_POLL, Lane.DELIVERY, Poll::read, Poll::write);

    private static Poll read(ByteBuf input) {
      long pollId = input.readLong();
      long policyVersion = input.readLong();
      List<String> prefixes = new ArrayList<>();
      for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
        prefixes.add(Wire.readString(input));
      }
      return new Poll(pollId, policyVersion, prefixes);
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(pollId).writeLong(policyVersion), prefixes.size());
      prefixes.forEach(prefix -> Wire.writeString(output, prefix));
    }
  }

  /**
   * Answers a poll.
   *
   * @param epoch a random number for one leadership and one policy version
   * @param totalBytes in the order of the policy's rules, or empty
   * @param quotaBytes in the order of the {@link StoredQuotas}, or empty if they are unknown
   * @param sizes of the polled prefixes
   * @param legacyRules the rules of release 0.1.0, if the polled policy is not migrated
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Report(
      long pollId,
      int partitionId,
      long epoch,
      long[] totalBytes,
      long[] quotaBytes,
      Map<String, RuleSize> sizes,
      List<RetentionRule> legacyRules) {
    static final MessageType<Report> TYPE =
        MessageType.of(MessageId.RETENTION_REPORT, Lane.DELIVERY, Report::read, Report::write);

    private static Report read(ByteBuf input) {
      Map<String, RuleSize> sizes = new LinkedHashMap<>();
      for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
        sizes.put(Wire.readString(input), RuleSize.read(input));
      }
      return new Report(
          input.readLong(),
          input.readInt(),
          input.readLong(),
          Wire.readVarints(input),
          Wire.readVarints(input),
          sizes,
          RetentionPolicy.readRules(input));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, sizes.size());
      sizes.forEach(
          (prefix, size) -> {
            Wire.writeString(output, prefix);
            size.write(output);
          });
      output.writeLong(pollId).writeInt(partitionId).writeLong(epoch);
      Wire.writeVarints(output, totalBytes);
      Wire.writeVarints(output, quotaBytes);
      RetentionPolicy.writeRules(output, legacyRules);
    }

    /** Returns this report without its totals and histograms. */
    Report toCompact() {
      Map<String, RuleSize> addedSizes = new LinkedHashMap<>();
      sizes.forEach(
          (prefix, size) ->
              addedSizes.put(prefix, new RuleSize(new SizeHistogram(), size.addedBytes())));
      return new Report(
          pollId, partitionId, epoch, new long[0], new long[0], addedSizes, legacyRules);
    }
  }

  /**
   * Allows the leader that reported {@code epoch} to trim once.
   *
   * @param sizeCutoffs by prefix, the highest timestamp that a rule's {@code maxBytes} trims
   */
  public record Permit(long epoch, Map<String, Long> sizeCutoffs) {
    public static final MessageType<Permit> TYPE =
        MessageType.of(MessageId.RETENTION_PERMIT, Lane.DELIVERY, Permit::read, Permit::write);

    private static Permit read(ByteBuf input) {
      Map<String, Long> cutoffs = new LinkedHashMap<>();
      for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
        cutoffs.put(Wire.readString(input), input.readLong());
      }
      return new Permit(input.readLong(), cutoffs);
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output, sizeCutoffs.size());
      sizeCutoffs.forEach(
          (prefix, cutoff) -> {
            Wire.writeString(output, prefix);
            output.writeLong(cutoff);
          });
      output.writeLong(epoch);
    }
  }
}
