package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Groups a transaction's operations by stream, checks the limits and encodes the result. */
final class TransactionEncoder {
  private static final byte[] EMPTY = new byte[0];
  private static final int CURSOR_EXPECT_FLAG = 1;
  private static final int CURSOR_SET_FLAG = 2;
  private static final int CURSOR_REMOVE_FLAG = 4;
  private static final int CURSOR_CHANGE_FLAGS = CURSOR_SET_FLAG | CURSOR_REMOVE_FLAG;

  @Nullable String key;
  @Nullable String sender;
  @Nullable TransactionSeries series;
  boolean isOrdered = true;

  private final Map<String, StreamPart> parts = new LinkedHashMap<>(4);
  private final List<Append> appends = new ArrayList<>(2);
  private long payloadBytes;
  private int cursorCount;
  private @Nullable String firstCursorStream;
  private boolean hasChanges;
  private @Nullable ErrorDetail firstError;

  private static final class StreamPart {
    final String name;
    final byte[] nameBytes;
    final int index;
    final List<Append> appends = new ArrayList<>(1);
    final Map<String, Cursor> cursors = new TreeMap<>();
    StreamChanges changes = StreamChanges.NONE;
    long expectedOffsetPlusOne;

    /** The union of the flags of {@code cursors}. */
    int cursorFlags;

    StreamPart(String name, byte[] nameBytes, int index) {
      this.name = name;
      this.nameBytes = nameBytes;
      this.index = index;
    }
  }

  private static final class Append {
    final StreamPart part;
    final int indexInStream;
    final byte[] headers;
    final byte[] data;

    Append(StreamPart part, byte[] headers, byte[] data) {
      this.part = part;
      this.indexInStream = part.appends.size();
      this.headers = headers;
      this.data = data;
    }
  }

  private static final class Cursor {
    int flags;
    long expectedValue;
    long newValue;
  }

  void addTextRecord(String stream, String text) {
    addRecord(stream, encodeText("record text", text), Map.of());
  }

  /** Keeps {@code data}, which the caller must not change. */
  void addRecord(String stream, byte[] data, Map<String, String> headers) {
    StreamPart part = getPart(stream);
    Append append = new Append(part, encodeHeaders(headers), data);
    checkLimit("record size in bytes", data.length, Limits.MAX_RECORD_DATA_BYTES);
    checkLimit("header size in bytes", append.headers.length, Limits.MAX_RECORD_HEADER_BYTES);
    part.appends.add(append);
    appends.add(append);
    payloadBytes += (long) data.length + append.headers.length;
  }

  void expectOffset(long offset) {
    if (appends.isEmpty()) {
      throw new IllegalStateException("expectOffset(" + offset + ") must follow an append");
    }
    Append append = appends.get(appends.size() - 1);
    StreamPart part = append.part;
    // The wire format has one expected offset per stream: that of its first record.
    long valuePlusOne = offset < 0 ? 0 : offset - append.indexInStream + 1;
    if (valuePlusOne <= 0
        || (part.expectedOffsetPlusOne != 0 && part.expectedOffsetPlusOne != valuePlusOne)) {
      addInvalidRequest(
          "expected offset %d is impossible for record %d of stream \"%s\" in this transaction"
              .formatted(offset, append.indexInStream, part.name));
    }
    part.expectedOffsetPlusOne = valuePlusOne;
  }

  void expectCursor(String stream, String name, long value) {
    addCursorOperation(stream, name, CURSOR_EXPECT_FLAG).expectedValue = value;
  }

  void setCursor(String stream, String name, long value) {
    addCursorOperation(stream, name, CURSOR_SET_FLAG).newValue = value;
  }

  void removeCursor(String stream, String name) {
    addCursorOperation(stream, name, CURSOR_REMOVE_FLAG);
  }

  void closeStream(String stream) {
    changeStream(
        stream, changes -> new StreamChanges(true, changes.metadata(), changes.trimOffset()));
  }

  void setMetadata(String stream, Map<String, String> values) {
    values.forEach(
        (name, value) -> {
          addError(NameChecks.checkText("metadata name", name));
          addError(NameChecks.checkText("metadata value", value));
        });
    StreamMetadata metadata = StreamMetadata.copyOf(values);
    checkLimit("metadata size in bytes", metadata.getEncoded().length, Limits.MAX_METADATA_BYTES);
    if (getPart(stream).changes.metadata() != null) {
      addInvalidRequest("the metadata of stream \"" + stream + "\" is set twice");
    }
    changeStream(
        stream, changes -> new StreamChanges(changes.isClose(), metadata, changes.trimOffset()));
  }

  void trimStream(String stream, long offset) {
    if (offset < 0) {
      addInvalidRequest(
          "the offset to trim stream \"%s\" to is %d; expected at least 0"
              .formatted(stream, offset));
    }
    changeStream(
        stream,
        changes ->
            new StreamChanges(
                changes.isClose(), changes.metadata(), Math.max(changes.trimOffset(), offset)));
  }

  private void changeStream(String stream, UnaryOperator<StreamChanges> change) {
    StreamPart part = getPart(stream);
    part.changes = change.apply(part.changes);
    hasChanges = true;
  }

  /** Returns the value of the tagged field with the streams' changes, or null if there are none. */
  byte @Nullable [] encodeChanges() {
    if (!hasChanges) {
      return null;
    }
    List<StreamPart> changed =
        parts.values().stream().filter(part -> !part.changes.isEmpty()).toList();
    ByteBuf output = Unpooled.buffer();
    Wire.writeVarint(output, changed.size());
    for (StreamPart part : changed) {
      Wire.writeVarint(output, part.index);
      Wire.writeBytes(output, part.changes.encode());
    }
    return ByteBufUtil.getBytes(output);
  }

  String getSender() {
    if (sender != null) {
      return sender;
    }
    if (!appends.isEmpty()) {
      return appends.get(0).part.name;
    }
    // The order of closes, metadata and trims is no part of the content, and so of the key's scope.
    return firstCursorStream != null
        ? firstCursorStream
        : parts.values().stream()
            .min((first, second) -> Arrays.compareUnsigned(first.nameBytes, second.nameBytes))
            .map(part -> part.name)
            .orElse("");
  }

  List<String> listChangedStreams() {
    return listOtherStreams(
        part -> !part.appends.isEmpty() || (part.cursorFlags & CURSOR_CHANGE_FLAGS) != 0);
  }

  /**
   * A close or a trim relies on the earlier appends, as a condition does. A later cursor may rely
   * on the room that a removal makes.
   */
  List<String> listCheckedStreams() {
    return listOtherStreams(
        part ->
            part.changes.isClose()
                || part.changes.hasTrim()
                || part.expectedOffsetPlusOne != 0
                || (part.cursorFlags & (CURSOR_EXPECT_FLAG | CURSOR_REMOVE_FLAG)) != 0);
  }

  /** Returns the names of the parts that pass {@code filter}, without the sender. */
  private List<String> listOtherStreams(Predicate<StreamPart> filter) {
    String senderName = getSender();
    List<String> names = new ArrayList<>(0);
    for (StreamPart part : parts.values()) {
      if (filter.test(part) && !part.name.equals(senderName)) {
        names.add(part.name);
      }
    }
    return names;
  }

  int getStreamCount() {
    return parts.size();
  }

  EncodedTransaction encode() {
    if (parts.isEmpty()) {
      addInvalidRequest("transaction has no append, cursor or other change");
    }
    checkLimit("transaction size in bytes", payloadBytes, Limits.MAX_TRANSACTION_BYTES);
    checkLimit("stream count", parts.size(), Limits.MAX_TRANSACTION_STREAMS);
    checkLimit("record count", appends.size(), Limits.MAX_TRANSACTION_RECORDS);
    checkLimit("cursor count", cursorCount, Limits.MAX_TRANSACTION_CURSORS);
    byte[] keyBytes = EMPTY;
    if (key != null) {
      addError(NameChecks.checkName("idempotency key", key));
      keyBytes = key.getBytes(UTF_8);
    }
    if (sender != null) {
      addError(NameChecks.checkStreamName(sender));
    }
    if (series != null && !(isOrdered && series.sender.equals(sender))) {
      addInvalidRequest(
          "a transaction of this series must be ordered, with sender \"" + series.sender + "\"");
    }
    if (firstError != null) {
      return new EncodedTransaction(this, EMPTY, new int[0], firstError);
    }
    int[] locations = new int[appends.size()];
    for (int i = 0; i < locations.length; i++) {
      locations[i] = (appends.get(i).part.index << 16) | appends.get(i).indexInStream;
    }
    return new EncodedTransaction(this, encodeBody(keyBytes), locations, null);
  }

  private byte[] encodeBody(byte[] keyBytes) {
    byte[] senderBytes = getSender().getBytes(UTF_8);
    int size = getFieldSize(keyBytes) + getFieldSize(senderBytes);
    size += Wire.getVarintSize(parts.size());
    for (StreamPart part : parts.values()) {
      size += getPartSize(part);
    }
    byte[] body = new byte[size];
    ByteBuf output = Unpooled.wrappedBuffer(body).clear();
    Wire.writeBytes(output, keyBytes);
    Wire.writeBytes(output, senderBytes);
    Wire.writeVarint(output, parts.size());
    for (StreamPart part : parts.values()) {
      writePart(output, part);
    }
    return body;
  }

  private static int getPartSize(StreamPart part) {
    int size = getFieldSize(part.nameBytes) + Wire.getVarintSize(part.expectedOffsetPlusOne);
    size += Wire.getVarintSize(part.cursors.size()) + Wire.getVarintSize(part.appends.size());
    for (String cursorName : part.cursors.keySet()) {
      size += getFieldSize(cursorName.getBytes(UTF_8)) + 1 + 2 * Long.BYTES;
    }
    for (Append append : part.appends) {
      size += getFieldSize(append.headers) + getFieldSize(append.data);
    }
    return size;
  }

  private static void writePart(ByteBuf output, StreamPart part) {
    Wire.writeBytes(output, part.nameBytes);
    Wire.writeVarint(output, part.expectedOffsetPlusOne);
    Wire.writeVarint(output, part.cursors.size());
    part.cursors.forEach(
        (name, cursor) -> {
          Wire.writeString(output, name);
          output.writeByte(cursor.flags).writeLong(cursor.expectedValue).writeLong(cursor.newValue);
        });
    Wire.writeVarint(output, part.appends.size());
    for (Append append : part.appends) {
      Wire.writeBytes(output, append.headers);
      Wire.writeBytes(output, append.data);
    }
  }

  private static int getFieldSize(byte[] value) {
    return Wire.getVarintSize(value.length) + value.length;
  }

  /** Sorts by UTF-8 bytes, so that a key's digest is the same from clients in any language. */
  private byte[] encodeHeaders(Map<String, String> headers) {
    if (headers.isEmpty()) {
      return EMPTY;
    }
    Map<byte[], String> sorted = new TreeMap<>(Arrays::compareUnsigned);
    headers.forEach((name, value) -> sorted.put(encodeText("header name", name), value));
    ByteBuf output = Unpooled.buffer();
    sorted.forEach(
        (name, value) -> {
          Wire.writeBytes(output, name);
          Wire.writeBytes(output, encodeText("header value", value));
        });
    return ByteBufUtil.getBytes(output);
  }

  private byte[] encodeText(String kind, String text) {
    addError(NameChecks.checkText(kind, text));
    return text.getBytes(UTF_8);
  }

  private StreamPart getPart(String stream) {
    StreamPart part = parts.get(stream);
    if (part == null) {
      addError(NameChecks.checkStreamName(stream));
      part = new StreamPart(stream, stream.getBytes(UTF_8), parts.size());
      parts.put(stream, part);
    }
    return part;
  }

  private Cursor addCursorOperation(String stream, String name, int flag) {
    StreamPart part = getPart(stream);
    part.cursorFlags |= flag;
    firstCursorStream = firstCursorStream != null ? firstCursorStream : stream;
    Cursor cursor = part.cursors.computeIfAbsent(name, unused -> new Cursor());
    if (cursor.flags == 0) {
      addError(NameChecks.checkName("cursor name", name));
      cursorCount++;
    } else if ((cursor.flags & (flag == CURSOR_EXPECT_FLAG ? flag : CURSOR_CHANGE_FLAGS)) != 0) {
      addInvalidRequest(
          "cursor \"%s\" of stream \"%s\" is %s twice"
              .formatted(name, stream, flag == CURSOR_EXPECT_FLAG ? "checked" : "set"));
    }
    cursor.flags |= flag;
    return cursor;
  }

  private void checkLimit(String quantity, long value, long limit) {
    if (value > limit) {
      addError(ErrorDetail.ofLimit(quantity, value, limit));
    }
  }

  private void addInvalidRequest(String message) {
    addError(ErrorDetail.of(ErrorCode.INVALID_REQUEST, message));
  }

  private void addError(@Nullable ErrorDetail error) {
    if (firstError == null) {
      firstError = error;
    }
  }
}
