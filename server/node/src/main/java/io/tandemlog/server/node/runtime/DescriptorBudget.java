package io.tandemlog.server.node.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a process's file descriptors, so that connections cannot take those that storage needs.
 * After {@link #FILE_COUNT}, the rest forms four equal shares: client connections, connections that
 * have not sent HELLO, HTTP connections, and sessions with other nodes.
 *
 * @param descriptorLimit the process's {@code RLIMIT_NOFILE}
 */
public record DescriptorBudget(long descriptorLimit) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorBudget.class);

  /** 512 for the store, 128 for the log, and 256 for the JVM, the event loops and small files. */
  private static final int FILE_COUNT = 896;

  private static final int SHARE_COUNT = 4;
  private static final int MIN_DESCRIPTOR_LIMIT = 1024;

  public static DescriptorBudget ofProcess() {
    return new DescriptorBudget(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE);
  }

  /** Returns {@code configuredCount}, or with a warning the lower limit that one share allows. */
  public int limitConnectionCount(String connectionType, int configuredCount) {
    if (configuredCount <= getShare()) {
      return configuredCount;
    }
    LOGGER.warn(
        "The limit of {} open files allows {} {} connections instead of {}. Raise it to {} (ulimit -n, or LimitNOFILE)",
        descriptorLimit,
        getShare(),
        connectionType,
        configuredCount,
        FILE_COUNT + (long) SHARE_COUNT * configuredCount);
    return (int) getShare();
  }

  void checkMinimum() throws IOException {
    if (descriptorLimit < MIN_DESCRIPTOR_LIMIT) {
      throw new IOException(
          "the limit on open files is %d, but a node needs at least %d; raise it with ulimit -n, or LimitNOFILE"
              .formatted(descriptorLimit, MIN_DESCRIPTOR_LIMIT));
    }
  }

  /** Returns the limit of the node's port: two shares, and the sessions that other nodes dial. */
  long getMaxAcceptedCount() {
    return 2 * getShare() + getShare() / 2;
  }

  public long getShare() {
    return (Math.max(descriptorLimit, MIN_DESCRIPTOR_LIMIT) - FILE_COUNT) / SHARE_COUNT;
  }
}
