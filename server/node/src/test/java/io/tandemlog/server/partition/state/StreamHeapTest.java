package io.tandemlog.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import org.junit.jupiter.api.Test;

class StreamHeapTest {
  private static final int COMPACT_HEADER_BYTES = 8;

  /** The header of the name's array, and its average padding. */
  private static final int NAME_ARRAY_BYTES = 16;

  /** The average for the name table and the eviction queue, which are partly empty. */
  private static final int TABLE_BYTES = 24;

  @Test
  void overheadCoversEveryField() {
    int objectBytes = COMPACT_HEADER_BYTES;
    for (Class<?> type = Stream.class; type != Object.class; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          objectBytes +=
              field.getType() == long.class
                  ? 8
                  : field.getType() == boolean.class || field.getType() == byte.class ? 1 : 4;
        }
      }
    }
    assertThat(Stream.OVERHEAD_BYTES)
        .isEqualTo(Math.ceilDiv(objectBytes, 8) * 8 + NAME_ARRAY_BYTES + TABLE_BYTES);
  }
}
