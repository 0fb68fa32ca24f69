package io.tandemlog.server.gateway.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.messages.StreamMessages.SelectedStatAt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a STAT or a LIST_STREAMS returns for each stream.
 *
 * @param isRead whether the result has each stream's branch
 * @param times the timestamps whose offsets the result has
 * @param cursorNames the only cursors of the result, or null for all cursors and the metadata
 */
@SuppressWarnings("ArrayRecordComponent")
record StateQuery(boolean isRead, long[] times, @Nullable List<String> cursorNames) {
  /** The tags of both requests. */
  static final Set<Integer> KNOWN_TAGS =
      Set.of(FieldTag.SNAPSHOT_TIMESTAMP, FieldTag.STAT_TIMES, FieldTag.STAT_CURSOR_NAMES);

  static StateQuery parseFields(TaggedFields fields, boolean isRead)
      throws InvalidRequestException {
    ByteBuf timesField = fields.findValue(FieldTag.STAT_TIMES);
    long[] times = timesField == null ? new long[0] : Wire.readVarints(timesField);
    if (times.length > (isRead ? Limits.MAX_STAT_TIMES : 0)
        || Arrays.stream(times).anyMatch(time -> time < 0)) {
      throw new InvalidRequestException(
          "times must be at most %d timestamps from 0 to 2^63-1, and need is_read"
              .formatted(Limits.MAX_STAT_TIMES));
    }
    ByteBuf namesField = fields.findValue(FieldTag.STAT_CURSOR_NAMES);
    if (namesField == null) {
      return new StateQuery(isRead, times, null);
    }
    int nameCount = Wire.readLength(namesField);
    InvalidRequestException.checkLimit(
        "the count of cursor_names", nameCount, Limits.MAX_STAT_CURSOR_NAMES);
    List<String> cursorNames = new ArrayList<>();
    for (int i = 0; i < nameCount; i++) {
      byte[] name = Wire.readBytes(namesField);
      InvalidRequestException.throwIfPresent(Names.checkName("cursor name", name));
      cursorNames.add(new String(name, UTF_8));
    }
    return new StateQuery(isRead, times, cursorNames);
  }

  /** Returns {@code state} without the cursors and the metadata that this query omits. */
  StreamState selectValues(StreamState state) {
    return cursorNames == null ? state : SelectedStatAt.selectCursors(state, cursorNames);
  }
}
