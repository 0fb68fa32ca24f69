package io.tandemlog.server.partition.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.schema.StreamValue;
import java.util.HexFormat;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamValueCodecTest {
  private static StreamValue decodeHex(String hex) {
    return StreamValueCodec.decode(HexFormat.of().parseHex(hex));
  }

  @Test
  void decodesTheValuesOfReleasedFormats() {
    String state = "8001" + "8101" + "01" + "0101630000000000000007";
    StreamValue value = decodeHex(state);

    assertThat(value.getFirstOffset()).isEqualTo(128);
    assertThat(value.getNextOffset()).isEqualTo(129);
    assertThat(value.getIsDeleted()).isTrue();
    assertThat(StreamValueCodec.decodeCursors(value)).isEqualTo(Map.of("c", 7L));
    assertThat(decodeHex(state + "02").getHistoryVersion()).isEqualTo(2);
    assertThat(decodeHex(state + "02" + "0105").getHistoryVersion()).isEqualTo(2);
    assertThat(StreamValueCodec.decode(StreamValueCodec.encode(value))).isEqualTo(value);
  }

  /** Timeline 3 has the offsets from 5, and timeline 4 those from 9. */
  @ParameterizedTest
  @CsvSource({"05, 0", "06, 3", "09, 3", "0a, 4"})
  void derivesTheLastTrimmedRecordsTimelineFromDataFormat5(String firstOffset, int timelineNumber) {
    StreamValue value =
        decodeHex(firstOffset + "0a000000" + "02" + "858080808080c001" + "8980808080808002");

    assertThat(TrimBoundary.readFields(value)).isEqualTo(TrimBoundary.ofTimeline(timelineNumber));
  }

  @Test
  void refusesAnUnknownField() {
    assertThatThrownBy(() -> decodeHex("8000" + "1001" + "f80701"))
        .hasMessage("StreamValue has 3 bytes of fields that this build does not know");
  }

  @Property(seed = "1", tries = 2000)
  void arbitraryBytesAreDecodedOrRejectedAsMalformed(@ForAll @Size(max = 12) byte[] bytes) {
    StreamValue value;
    try {
      value = decodeHex("8000" + HexFormat.of().formatHex(bytes));
    } catch (MalformedFrameException _) {
      return;
    }
    assertThat(StreamValueCodec.encode(value)).hasSize(2 + bytes.length);
  }
}
