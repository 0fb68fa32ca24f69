package io.tandemlog.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/** Named samples of stored layouts, in the order in which they were added. */
public final class LayoutSamples {
  private final List<String> lines = new ArrayList<>();

  public void addText(String name, String text) {
    lines.add(name + "\t" + text);
  }

  public void addBytes(String name, byte[] bytes) {
    addText(name, HexFormat.of().formatHex(bytes));
  }

  public void addEncoding(String name, Consumer<ByteBuf> encoder) {
    ByteBuf output = Unpooled.buffer();
    encoder.accept(output);
    addBytes(name, ByteBufUtil.getBytes(output));
  }

  /** Adds every value of {@code store}, named by its key. */
  public void addStore(KeyValueReader store) {
    store.scan(
        new byte[0],
        StoreKeys.getNodeValuesEnd(),
        (key, value) -> {
          addBytes("store " + HexFormat.of().formatHex(key), value);
          return true;
        });
  }

  /** Adds the values of the integer constants of {@code type} whose names match {@code pattern}. */
  public void addCodes(Class<?> type, String pattern) {
    addText("codes " + type.getSimpleName(), listCodes(type, pattern).toString());
  }

  public static List<Integer> listCodes(Class<?> type, String pattern) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()) && field.getType() == int.class)
        .filter(field -> field.getName().matches(pattern))
        .map(
            field ->
                (Integer)
                    ReflectionSupport.tryToReadFieldValue(field, null).toOptional().orElseThrow())
        .sorted()
        .toList();
  }

  List<String> getLines() {
    return lines;
  }
}
