package io.tandemlog.client;

import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.StartKind;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.util.List;

/**
 * What a read needs of each stream's state.
 *
 * @param bounds the positions that it resolves
 * @param needsAllValues whether the states need their other cursors and their metadata too
 */
record StateQuery(List<Position> bounds, boolean needsAllValues) {
  /** Returns those of {@code bounds} that only a stream's leader can resolve. */
  long[] listTimes() {
    return bounds.stream()
        .filter(position -> position.kind == StartKind.TIME)
        .mapToLong(position -> position.value)
        .toArray();
  }

  /** Returns {@code fields} and those that ask a STAT or a LIST_STREAMS for these states. */
  TaggedFields appendFields(TaggedFields fields) {
    long[] times = listTimes();
    TaggedFields withTimes =
        times.length == 0
            ? fields
            : fields.withField(FieldTag.STAT_TIMES, value -> Wire.writeVarints(value, times));
    List<Position> cursors =
        bounds.stream().filter(position -> position.kind == StartKind.CURSOR).toList();
    return needsAllValues
        ? withTimes
        : withTimes.withField(
            FieldTag.STAT_CURSOR_NAMES,
            value -> {
              Wire.writeVarint(value, cursors.size());
              cursors.forEach(cursor -> Wire.writeString(value, cursor.cursorName));
            });
  }
}
