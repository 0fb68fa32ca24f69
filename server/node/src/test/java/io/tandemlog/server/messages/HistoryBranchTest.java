package io.tandemlog.server.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.ByteRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryBranchTest {
  /** Release 0.2.0 printed these texts at first, after a reboot, a recovery, and then a reboot. */
  @ParameterizedTest
  @CsvSource({
    "2e584dddeb890e0e01, 0, 0",
    "2e584dddeb890e0ecc000001290f296dfb, 0, 0x1290f296dfb",
    "1a765b21f4ce1668510000405f3d2952f6, 1, 0x405f3d2952f6",
    "1a765b21f4ce16687b000041e5294416ce, 1, 0x41e5294416ce"
  })
  void releasedHistoryMatchesOnlyItsOwnNumbers(String text, int recoveryNumber, long timelineId) {
    HistoryToken token = HistoryToken.parse(text);

    assertThat(HistoryBranch.decode(token, new HistoryBranch(recoveryNumber, 0, 7)))
        .isEqualTo(new HistoryBranch(recoveryNumber, 0, timelineId));
    assertThat(HistoryBranch.decode(token, new HistoryBranch(recoveryNumber + 1, 0, 7))).isNull();
    assertThat(HistoryBranch.decode(token, new HistoryBranch(recoveryNumber, 1, 7))).isNull();
  }

  /** A leader decodes a client's bytes, so an exception would stop its node. */
  @Property(seed = "1", tries = 10_000)
  void arbitraryBranchIsRefusedOrValid(
      @ForAll @ByteRange(max = 2) byte format, @ForAll @Size(max = 24) byte[] bytes) {
    if (bytes.length > 0) {
      bytes[0] = format;
    }
    HistoryBranch branch = decodeBytes(bytes);
    if (branch != null) {
      assertThat(decodeBytes(branch.encodeForClient())).isEqualTo(branch);
    }
  }

  private static HistoryBranch decodeBytes(byte[] bytes) {
    return HistoryBranch.decode(
        new HistoryToken(1, bytes, 0, RecordStamp.START), new HistoryBranch(0, 0, 0));
  }
}
