package io.tandemlog.server.kernel.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Names;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Rights on the streams whose names start with a prefix. Its text is {@code RIGHT[,RIGHT]:PREFIX},
 * or {@code RIGHT[,RIGHT]} for the rights that apply to the whole cluster.
 */
public record Grant(Set<Right> rights, String prefix) {
  /**
   * Parses the text of a grant.
   *
   * @throws IllegalArgumentException if it is invalid
   */
  public static Grant parse(String text) {
    int colonIndex = text.indexOf(':');
    boolean hasPrefix = colonIndex >= 0;
    Set<Right> rights = EnumSet.noneOf(Right.class);
    for (String name : (hasPrefix ? text.substring(0, colonIndex) : text).split(",", -1)) {
      Right right = parseRight(name);
      // Requiring the colon keeps a forgotten prefix from granting every stream.
      if (right.isScoped() != hasPrefix) {
        throw new IllegalArgumentException(
            hasPrefix
                ? "right \"%s\" applies to the whole cluster, and takes no prefix".formatted(name)
                : "right \"%s\" needs a prefix: \"%s:PREFIX\", or \"%s:\" for every stream"
                    .formatted(name, name, name));
      }
      rights.add(right);
    }
    String prefix = hasPrefix ? text.substring(colonIndex + 1) : "";
    ErrorDetail error = prefix.isEmpty() ? null : Names.checkName("prefix", prefix.getBytes(UTF_8));
    if (error != null) {
      throw new IllegalArgumentException(error.message());
    }
    return new Grant(rights, prefix);
  }

  private static Right parseRight(String name) {
    for (Right right : Right.values()) {
      if (right.toString().equals(name)) {
        return right;
      }
    }
    throw new IllegalArgumentException(
        "unknown right \"" + name + "\"; expected one of " + Arrays.toString(Right.values()));
  }

  @Override
  public String toString() {
    String names = rights.stream().map(Right::toString).collect(Collectors.joining(","));
    return rights.stream().anyMatch(Right::isScoped) ? names + ":" + prefix : names;
  }
}
