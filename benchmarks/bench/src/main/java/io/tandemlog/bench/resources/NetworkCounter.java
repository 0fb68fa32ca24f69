package io.tandemlog.bench.resources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Totals the bytes that a changing set of sockets has sent. /proc has no such figure, so it runs
 * {@code ss}. Without that program it counts what the machine's interfaces send. Not thread-safe.
 */
final class NetworkCounter {
  private static final Pattern SOCKET_BYTES =
      Pattern.compile("ino:(\\d+)[^\\n]*\\n\\s[^\\n]*?bytes_acked:(\\d+)( bytes_received)?");
  private static final int INTERFACE_SENT_FIELD = 8;

  private final boolean hasSocketBytes = canRunSs();
  private final Map<Long, Long> bytesByInode = new HashMap<>();
  private final Set<Long> answeredInodes = new HashSet<>();
  private long totalBytes;

  boolean hasSocketBytes() {
    return hasSocketBytes;
  }

  /** Returns the total so far. A closed socket counts as much as the last call saw of it. */
  long readTotalBytes(Set<Long> openInodes) throws IOException {
    if (!hasSocketBytes) {
      return readInterfaceBytes();
    }
    bytesByInode.keySet().retainAll(openInodes);
    answeredInodes.clear();
    for (Matcher match = SOCKET_BYTES.matcher(runSs()); match.find(); ) {
      long inode = Long.parseLong(match.group(1));
      if (openInodes.contains(inode)) {
        if (match.group(3) != null) {
          answeredInodes.add(inode);
        }
        long sentBytes = Long.parseLong(match.group(2));
        totalBytes +=
            sentBytes - Objects.requireNonNullElse(bytesByInode.put(inode, sentBytes), 0L);
      }
    }
    return totalBytes;
  }

  /** Returns false if the last {@link #readTotalBytes} saw that the socket has received nothing. */
  boolean isAnswered(long inode) {
    return !hasSocketBytes || answeredInodes.contains(inode);
  }

  private static boolean canRunSs() {
    try {
      runSs();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static String runSs() throws IOException {
    Process process =
        new ProcessBuilder("ss", "-tineH").redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try (InputStream output = process.getInputStream()) {
      return new String(output.readAllBytes(), UTF_8);
    }
  }

  private static long readInterfaceBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/dev")).stream()
        .filter(line -> line.contains(":"))
        .map(line -> line.substring(line.indexOf(':') + 1).strip().split("\\s+", -1))
        .mapToLong(fields -> Long.parseLong(fields[INTERFACE_SENT_FIELD]))
        .sum();
  }
}
