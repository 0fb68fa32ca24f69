package io.tandemlog.simulator.scenarios;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FollowMessages;
import io.tandemlog.server.messages.ListMessages;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.StartFollow;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.WatchMessages.NamePoll;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.partition.archive.ArchiveService;
import io.tandemlog.server.partition.upgrade.MisplacedNameFinder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One line of the fixture for the current message version.
 *
 * @param isResult whether this is the result of the request {@code id}, instead of its body
 * @param fields the decoded values, as {@code MessageLayoutTest} describes them
 */
record MessageSample(MessageId id, boolean isResult, String hex, String fields) {
  static final List<RequestType<?, ?>> REQUEST_TYPES =
      List.of(
          FollowMessages.SUBSCRIBE,
          StartFollow.TYPE,
          FetchRequest.TYPE,
          StreamMessages.STAT,
          StreamMessages.STAT_OFFSETS,
          StreamMessages.SelectedStatAt.TYPE,
          StreamMessages.START_SNAPSHOT,
          StreamMessages.StatAt.TYPE,
          StreamMessages.ConfirmSnapshot.TYPE,
          StreamMessages.Trim.TYPE,
          StreamMessages.Delete.TYPE,
          StreamMessages.DeleteListed.TYPE,
          ListMessages.ListWatched.TYPE,
          ListMessages.ListExpired.TYPE,
          ListMessages.READ_CLOCK,
          ListMessages.ListRange.TYPE,
          NamePoll.TYPE,
          StreamMessages.EXPLAIN,
          MisplacedNameFinder.REQUEST,
          ArchiveService.USAGE_REQUEST,
          ArchiveService.VERIFICATION_REQUEST,
          CommitProtocol.CHECK_DISKS);

  private static final byte[] EDGE_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};
  private static final String MAX_INT_VARINT = "ffffffff07";

  static final Path FIXTURE =
      Path.of("src/test/resources/messages/version-" + MessageVersions.BUILD.max() + ".tsv");

  static List<MessageSample> loadSamples() {
    try {
      return Files.readAllLines(FIXTURE).stream()
          .filter(line -> !line.startsWith("#"))
          .map(MessageSample::parseLine)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A new line may lack its last column. */
  static MessageSample parseLine(String line) {
    String[] columns = (line + "\t").split("\t", -1);
    return new MessageSample(
        MessageId.valueOf(columns[0]), columns[1].equals("result"), columns[2], columns[3]);
  }

  String formatLine(String newFields) {
    return String.join("\t", id.name(), isResult ? "result" : "body", hex, newFields);
  }

  ByteBuf createBuffer() {
    return parseHex(hex);
  }

  /** The leading byte makes the reader index differ from 0, as it does in a batch. */
  static ByteBuf parseHex(String hex) {
    return Unpooled.wrappedBuffer(HexFormat.of().parseHex("00" + hex)).skipBytes(1);
  }

  RequestType<?, ?> getRequestType() {
    return REQUEST_TYPES.stream()
        .filter(type -> type.messageType().getId() == id)
        .findFirst()
        .orElseThrow();
  }

  List<String> listTruncations() {
    return IntStream.range(0, hex.length() / 2)
        .mapToObj(length -> hex.substring(0, 2 * length))
        .toList();
  }

  /** Returns every truncation, an extension, and each byte replaced by edge values. */
  List<String> listMutations() {
    List<String> mutations = new ArrayList<>(listTruncations());
    mutations.add(hex + "ff");
    for (int index = 0; index < hex.length(); index += 2) {
      String head = hex.substring(0, index);
      String tail = hex.substring(index + 2);
      for (byte value : EDGE_BYTES) {
        mutations.add(head + HexFormat.of().toHexDigits(value) + tail);
      }
      mutations.add(head + MAX_INT_VARINT + tail);
    }
    return mutations;
  }

  /** Any other exception of {@code decoder} would stop a node, and fails the test. */
  static boolean isRejected(Decoder<?> decoder, String hex) {
    try {
      decoder.decode(parseHex(hex));
      return false;
    } catch (MalformedMessageException _) {
      return true;
    }
  }

  @Override
  public String toString() {
    return id + (isResult ? " result " : " ") + hex;
  }
}
