package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class HistoryTokenTest {
  @Property(seed = "1")
  void parsesItsOwnText(
      @ForAll long clusterId,
      @ForAll @Size(max = 64) byte[] branch,
      @ForAll @LongRange(min = 0) long endOffset,
      @ForAll @LongRange(min = 0) long timestamp,
      @ForAll @IntRange(min = 0) int ordinal,
      @ForAll int checksum) {
    RecordStamp stamp = new RecordStamp(timestamp, ordinal, checksum);

    HistoryToken parsed =
        HistoryToken.parse(new HistoryToken(clusterId, branch, endOffset, stamp).toString());

    assertThat(parsed.getClusterId()).isEqualTo(clusterId);
    assertThat(ByteBufUtil.getBytes(parsed.getBranch())).isEqualTo(branch);
    assertThat(parsed.getEndOffset()).isEqualTo(endOffset);
    assertThat(parsed.getStamp()).isEqualTo(stamp);
  }

  /** Replaces any range of a valid text by digits that make long and short varints likely. */
  @Property(seed = "1", tries = 20_000)
  void mutatedTextIsRefusedOrValid(
      @ForAll @IntRange(max = 52) int startIndex,
      @ForAll @IntRange(max = 52) int removedCount,
      @ForAll @Chars({'0', '1', '7', '8', 'f', 'F'}) @StringLength(max = 24) String inserted) {
    String valid = new HistoryToken(77, new byte[4], 5, new RecordStamp(1000, 2, 3)).toString();
    String text =
        new StringBuilder(valid)
            .replace(startIndex, startIndex + removedCount, inserted)
            .toString();
    HistoryToken token;
    try {
      token = HistoryToken.parse(text);
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageContaining(text);
      return;
    }
    assertThat(token.getEndOffset()).isNotNegative();
    assertThat(token.getStamp().ordinal()).isNotNegative();
    assertThat(HistoryToken.parse(token.toString())).hasToString(token.toString());
  }
}
