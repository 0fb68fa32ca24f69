package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressionTest {
  @Test
  void firstClientFixesTheEncodingAndTheBufferChargeIsUnchanged() {
    for (Compression first : Compression.values()) {
      EncodedTransaction content = Transaction.builder().append("a", new byte[999]).build().content;
      int bufferBytes = content.getBufferBytes();
      content.selectCompression(first);
      CommitBody body = content.body;
      content.selectCompression(Compression.ZSTD);
      content.selectCompression(Compression.NONE);

      assertThat(content.body).isSameAs(body);
      assertThat(body.fields.length < 100).isEqualTo(first == Compression.ZSTD);
      assertThat(content.getBufferBytes()).isEqualTo(bufferBytes);
    }
  }

  @Test
  void defaultIsZstdOnlyIfTheRuntimeHasIt() throws Exception {
    assertThat(TandemClient.builder().getCompression()).isEqualTo(Compression.ZSTD);
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (!entry.contains("zstd-jni")) {
        classPath.add(new File(entry).toURI().toURL());
      }
    }
    try (URLClassLoader loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object builder =
          loader.loadClass(TandemClient.class.getName()).getMethod("builder").invoke(null);
      Method getter = builder.getClass().getDeclaredMethod("getCompression");
      getter.setAccessible(true);
      Class<?> type = getter.getReturnType();
      Method setter = builder.getClass().getMethod("compression", type);

      assertThat(getter.invoke(builder)).hasToString("NONE");
      assertThatThrownBy(() -> setter.invoke(builder, type.getField("ZSTD").get(null)))
          .cause()
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("zstd-jni cannot be loaded");
    }
  }
}
