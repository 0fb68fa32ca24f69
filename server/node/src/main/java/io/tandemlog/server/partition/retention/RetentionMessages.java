package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The messages between the {@link RetentionCoordinator} and the partitions' leaders. */
public final class RetentionMessages {
  private RetentionMessages() {}

  /**
   * Asks a leader to stop trimming under any version but {@code policyVersion}, and to report.
   *
   * @param knownMeasurementId the measurement whose sizes the coordinator has, or 0
   */
  public record Poll(long pollId, long policyVersion, long knownMeasurementId) {
    public static final MessageType<Poll> TYPE =
        MessageType.of(MessageId.RETENTION_POLL, Lane.DELIVERY, Poll::read, Poll::write);

    private static Poll read(ByteBuf input) {
      return new Poll(input.readLong(), input.readLong(), input.readLong());
    }

    private void write(ByteBuf output) {
      output.writeLong(pollId).writeLong(policyVersion).writeLong(knownMeasurementId);
    }
  }

  /**
   * Answers a poll.
   *
   * @param epoch a random number for one leadership and one policy version
   * @param sizes by prefix; omitted if the poll named {@code measurementId}
   * @param legacyRules the rules of release 0.1.0, if the polled policy is not migrated
   */
  record Report(
      long pollId,
      int partitionId,
      long epoch,
      long measurementId,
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
          input.readLong(),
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
      output.writeLong(pollId).writeInt(partitionId).writeLong(epoch).writeLong(measurementId);
      RetentionPolicy.writeRules(output, legacyRules);
    }

    Report withSizes(Map<String, RuleSize> knownSizes) {
      return new Report(pollId, partitionId, epoch, measurementId, knownSizes, legacyRules);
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
