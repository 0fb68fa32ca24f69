package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tandemlog.server.kernel.schema.MetadataDeltaProto;
import io.tandemlog.server.kernel.schema.TokenDeltaProto;
import io.tandemlog.server.kernel.schema.TokenRecordProto;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ProtosTest {
  @Test
  void refusesAnUnknownFieldOfANestedMessage() throws InvalidProtocolBufferException {
    TokenRecordProto token = TokenRecordProto.parseFrom(HexFormat.of().parseHex("f80701"));
    byte[] encoded =
        MetadataDeltaProto.newBuilder()
            .setTokens(TokenDeltaProto.newBuilder().addChangedRecords(token))
            .build()
            .toByteArray();

    assertThatThrownBy(() -> Protos.parse(MetadataDeltaProto.parser(), encoded, 0))
        .hasMessage("MetadataDeltaProto has 3 bytes of fields that this build does not know");
  }
}
