package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Names;
import org.jspecify.annotations.Nullable;

/** Checks names and other strings, whose unpaired surrogates would silently encode as "?". */
final class NameChecks {
  private NameChecks() {}

  static @Nullable ErrorDetail checkStreamName(String name) {
    ErrorDetail error = checkText("stream name", name);
    return error != null ? error : Names.checkStreamName(name.getBytes(UTF_8));
  }

  static @Nullable ErrorDetail checkName(String kind, String name) {
    ErrorDetail error = checkText(kind, name);
    return error != null ? error : Names.checkName(kind, name.getBytes(UTF_8));
  }

  static @Nullable ErrorDetail checkPlacementKey(String key) {
    ErrorDetail error = checkText("placement key", key);
    return error != null ? error : Names.checkPlacementKey(key.getBytes(UTF_8));
  }

  /** Returns an error if {@code text} has no UTF-8 encoding. */
  static @Nullable ErrorDetail checkText(String kind, String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return ErrorDetail.of(
            ErrorCode.INVALID_REQUEST, kind + " has an unpaired surrogate at index " + index);
      }
      index += Character.charCount(codePoint);
    }
    return null;
  }
}
