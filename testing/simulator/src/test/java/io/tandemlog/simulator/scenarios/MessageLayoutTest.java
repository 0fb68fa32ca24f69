package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.session.SessionLayer;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks every message's decoder and encoder against the fixture of the current message version.
 */
class MessageLayoutTest {
  private static final String VERSION_ADVICE =
      "a changed layout needs a new message version; see docs/internals/formats.md";

  private static final SessionLayer SESSIONS =
      Scenario.startCluster(3, 1).cluster.getNode(0).getNode().getSessionLayer();

  /** With the property {@code tandem.golden.update}, derives each line's fields from its bytes. */
  @BeforeAll
  static void updateFixture() throws IOException {
    if (Boolean.getBoolean("tandem.golden.update")) {
      Files.write(
          MessageSample.FIXTURE,
          Files.readAllLines(MessageSample.FIXTURE).stream()
              .map(line -> line.startsWith("#") ? line : updateLine(line))
              .toList());
    }
  }

  private static String updateLine(String line) {
    MessageSample sample = MessageSample.parseLine(line);
    return sample.formatLine(assertDoesNotThrow(() -> describeFields(sample), sample.toString()));
  }

  private static String describeFields(MessageSample sample) {
    Object message = createDecoder(sample).decode(sample.createBuffer());
    return sample.id().getCode() + " " + describeValue(message);
  }

  static List<MessageSample> loadSamples() {
    return MessageSample.loadSamples();
  }

  @Test
  void fixtureHasEveryMessageAndEveryResult() {
    List<MessageSample> bodies =
        loadSamples().stream().filter(sample -> !sample.isResult()).toList();
    assertThat(bodies)
        .extracting(MessageSample::id)
        .as(VERSION_ADVICE)
        .containsOnly(MessageId.values());
    List<MessageId> requestIds =
        bodies.stream()
            .filter(
                sample ->
                    createDecoder(sample).decode(sample.createBuffer())
                        instanceof RequestType.Request<?>)
            .map(MessageSample::id)
            .toList();
    assertThat(loadSamples())
        .filteredOn(MessageSample::isResult)
        .extracting(MessageSample::id)
        .hasSameElementsAs(requestIds);
  }

  @ParameterizedTest
  @MethodSource("loadSamples")
  void sampleDecodesToItsRecordedFields(MessageSample sample) {
    assertThat(describeFields(sample)).as(VERSION_ADVICE).isEqualTo(sample.fields());
  }

  @ParameterizedTest
  @MethodSource("loadSamples")
  void decodedSampleEncodesToTheSameBytes(MessageSample sample) {
    ByteBuf output = Unpooled.buffer();
    if (sample.isResult()) {
      copyResult(sample.getRequestType(), sample.createBuffer(), output);
    } else {
      copyMessage(SESSIONS.findMessageType(sample.id()), sample.createBuffer(), output);
    }
    assertThat(ByteBufUtil.hexDump(output)).as(VERSION_ADVICE).isEqualTo(sample.hex());
  }

  @ParameterizedTest
  @MethodSource("loadSamples")
  void everyMutationIsDecodedOrRejectedAsMalformed(MessageSample sample) {
    Decoder<?> decoder = createDecoder(sample);
    assertThat(
            sample.listMutations().stream()
                .filter(hex -> MessageSample.isRejected(decoder, hex))
                .toList())
        .isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"PREPARE", "LIVE_RECORD", "SNAPSHOT_CHUNK"})
  void truncatedPayloadIsRejected(MessageId id) {
    assertThat(loadSamples())
        .filteredOn(sample -> sample.id() == id)
        .isNotEmpty()
        .allSatisfy(
            sample ->
                assertThat(sample.listTruncations())
                    .allMatch(hex -> MessageSample.isRejected(createDecoder(sample), hex)));
  }

  static Decoder<?> createDecoder(MessageSample sample) {
    return sample.isResult()
        ? sample.getRequestType().resultDecoder()
        : SESSIONS.findMessageType(sample.id()).createDecoder();
  }

  private static <M> void copyMessage(MessageType<M> type, ByteBuf input, ByteBuf output) {
    type.encode(type.createDecoder().decode(input), output);
  }

  private static <R> void copyResult(RequestType<?, R> type, ByteBuf input, ByteBuf output) {
    type.resultEncoder().accept(type.resultDecoder().decode(input), output);
  }

  /** Lists the values of all fields without their names, so that a rename changes nothing. */
  static String describeValue(Object value) {
    return switch (value) {
      case null -> "null";
      case ByteBuf buffer -> "0x" + ByteBufUtil.hexDump(buffer);
      case byte[] bytes -> "0x" + HexFormat.of().formatHex(bytes);
      case StreamName _, Enum<?> _ -> value.toString();
      case MessageLite message -> describeValue(message.toByteArray());
      case Optional<?> optional -> describeValue(optional.orElse(null));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> describeValue(entry.getKey()) + "=" + describeValue(entry.getValue()))
              .sorted()
              .collect(Collectors.joining(" ", "{", "}"));
      case Collection<?> elements ->
          elements.stream()
              .map(MessageLayoutTest::describeValue)
              .collect(Collectors.joining(" ", "[", "]"));
      case Object array when array.getClass().isArray() ->
          describeValue(
              IntStream.range(0, Array.getLength(array))
                  .mapToObj(i -> Array.get(array, i))
                  .toList());
      case Object object when object.getClass().getName().startsWith("io.tandemlog.") ->
          describeValue(listFieldValues(object, object.getClass()));
      default -> value.toString();
    };
  }

  /** Includes inherited fields. A transient field is a decoder's scratch space. */
  private static List<Object> listFieldValues(Object object, Class<?> type) {
    List<Object> values =
        type == Object.class ? new ArrayList<>() : listFieldValues(object, type.getSuperclass());
    for (Field field : type.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && !Modifier.isTransient(field.getModifiers())) {
        field.setAccessible(true);
        try {
          values.add(field.get(object));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException(e);
        }
      }
    }
    return values;
  }
}
