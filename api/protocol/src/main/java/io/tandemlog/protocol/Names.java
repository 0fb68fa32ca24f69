package io.tandemlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Validates stream names, and hashes them. */
public final class Names {
  private Names() {}

  /** Returns why {@code name}, in UTF-8, is not a valid stream name, or null if it is valid. */
  public static @Nullable ErrorDetail checkStreamName(byte[] name) {
    ErrorDetail error = checkName("stream name", name);
    if (error == null && name[0] == '$') {
      return ErrorDetail.of(
          ErrorCode.INVALID_REQUEST,
          "stream name \"" + new String(name, UTF_8) + "\" starts with the reserved character $");
    }
    return error;
  }

  /**
   * Returns why {@code name} is not 1 to 255 bytes of UTF-8 without control characters, or null.
   *
   * @param kind what the name is, for the message
   */
  public static @Nullable ErrorDetail checkName(String kind, byte[] name) {
    if (name.length == 0) {
      return ErrorDetail.of(ErrorCode.INVALID_REQUEST, kind + " is empty");
    }
    if (name.length > Limits.MAX_NAME_BYTES) {
      return ErrorDetail.ofLimit(kind + " length in bytes", name.length, Limits.MAX_NAME_BYTES);
    }
    for (byte next : name) {
      if (next < 0x20 || next == 0x7F) {
        return checkNonAsciiName(kind, name);
      }
    }
    return null;
  }

  private static @Nullable ErrorDetail checkNonAsciiName(String kind, byte[] name) {
    String text = new String(name, UTF_8);
    if (!Arrays.equals(text.getBytes(UTF_8), name)) {
      return ErrorDetail.of(ErrorCode.INVALID_REQUEST, kind + " is not valid UTF-8");
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return ErrorDetail.of(
            ErrorCode.INVALID_REQUEST,
            String.format(
                "%s has the control character U+%04X at index %d", kind, (int) text.charAt(i), i));
      }
    }
    return null;
  }

  /** Returns the name's hash: 64-bit FNV-1a, then the MurmurHash3 finalizer. It never changes. */
  public static long hashName(byte[] name) {
    return hashName(name, 0, name.length);
  }

  /**
   * Returns the hash of the name that is {@code length} bytes at {@code index} of {@code array}.
   */
  public static long hashName(byte[] array, int index, int length) {
    long hash = 0xCBF29CE484222325L;
    for (int i = index; i < index + length; i++) {
      hash = (hash ^ (array[i] & 0xFF)) * 0x100000001B3L;
    }
    hash = (hash ^ (hash >>> 33)) * 0xFF51AFD7ED558CCDL;
    hash = (hash ^ (hash >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return hash ^ (hash >>> 33);
  }

  /** Returns the upper 32 bits of the name's hash, which alone decide its partition. */
  public static int getRoutingHash(long nameHash) {
    return (int) (nameHash >>> 32);
  }
}
