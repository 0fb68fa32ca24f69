package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.DataMessages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The messages between the {@link RetentionCoordinator} and the partitions' leaders. */
final class RetentionMessages {
  private RetentionMessages() {}

  /**
   * Asks a leader to stop trimming under any version but {@code policyVersion}, and to report.
   *
   * @param knownMeasurementId the measurement whose sizes the coordinator has, or 0
   */
  record Poll(long pollId, long policyVersion, long knownMeasurementId) {
    static Poll read(ByteBuf input) {
      return new Poll(input.readLong(), input.readLong(), input.readLong());
    }

    void send(Messenger messenger, int nodeId, int partitionId) {
      messenger
          .begin(nodeId, Lane.DELIVERY, DataMessages.RETENTION_POLL, partitionId)
          .writeLong(pollId)
          .writeLong(policyVersion)
          .writeLong(knownMeasurementId);
      messenger.end();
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
    static Report read(ByteBuf input) {
      Map<String, RuleSize> sizes = new HashMap<>();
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

    void send(Messenger messenger, int nodeId) {
      ByteBuf output =
          messenger.begin(
              nodeId, Lane.DELIVERY, DataMessages.RETENTION_REPORT, MessageTargets.CONTROL_LOOP);
      Wire.writeVarint(output, sizes.size());
      sizes.forEach(
          (prefix, size) -> {
            Wire.writeString(output, prefix);
            size.write(output);
          });
      output.writeLong(pollId).writeInt(partitionId).writeLong(epoch).writeLong(measurementId);
      RetentionPolicy.writeRules(output, legacyRules);
      messenger.end();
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
  record Permit(long epoch, Map<String, Long> sizeCutoffs) {
    static Permit read(ByteBuf input) {
      Map<String, Long> cutoffs = new HashMap<>();
      for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
        cutoffs.put(Wire.readString(input), input.readLong());
      }
      return new Permit(input.readLong(), cutoffs);
    }

    void send(Messenger messenger, int nodeId, int partitionId) {
      ByteBuf output =
          messenger.begin(nodeId, Lane.DELIVERY, DataMessages.RETENTION_PERMIT, partitionId);
      Wire.writeVarint(output, sizeCutoffs.size());
      sizeCutoffs.forEach(
          (prefix, cutoff) -> {
            Wire.writeString(output, prefix);
            output.writeLong(cutoff);
          });
      output.writeLong(epoch);
      messenger.end();
    }
  }
}
