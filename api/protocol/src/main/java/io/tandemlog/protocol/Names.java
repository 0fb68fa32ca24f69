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

  /**
   * Returns the hash that places a stream: that of its placement key, which is its first non-empty
   * text between an opening brace and the next closing one, or else that of the whole name.
   */
  public static long hashPlacement(byte[] name) {
    int keyIndex = findPlacementKey(name);
    return keyIndex < 0
        ? hashName(name)
        : hashName(name, keyIndex, findByte(name, '}', keyIndex) - keyIndex);
  }

  public static boolean hasPlacementKey(byte[] name) {
    return findPlacementKey(name) >= 0;
  }

  /** Returns why no stream name can have {@code key}, in UTF-8, as its placement key, or null. */
  public static @Nullable ErrorDetail checkPlacementKey(byte[] key) {
    int maxLength = Limits.MAX_NAME_BYTES - "{}".length();
    if (key.length > maxLength) {
      return ErrorDetail.ofLimit("placement key length in bytes", key.length, maxLength);
    } else if (findByte(key, '}', 0) >= 0) {
      return ErrorDetail.of(
          ErrorCode.INVALID_REQUEST, "placement key contains }; give the key without its braces");
    }
    return checkName("placement key", key);
  }

  /** Returns the index of the first byte of the placement key of {@code name}, or -1. */
  private static int findPlacementKey(byte[] name) {
    int openIndex = findByte(name, '{', 0);
    while (openIndex >= 0) {
      int closeIndex = findByte(name, '}', openIndex + 1);
      if (closeIndex != openIndex + 1) {
        return closeIndex < 0 ? -1 : openIndex + 1;
      }
      openIndex = findByte(name, '{', closeIndex + 1);
    }
    return -1;
  }

  private static int findByte(byte[] array, char value, int startIndex) {
    for (int index = startIndex; index < array.length; index++) {
      if (array[index] == value) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the upper 32 bits of a stream's hash, which alone decide its partition. */
  public static int getRoutingHash(long nameHash) {
    return (int) (nameHash >>> 32);
  }
}
