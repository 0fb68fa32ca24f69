package io.tandemlog.bench.resources;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** Reads a process's files in /proc. An {@link IOException} usually means that it has ended. */
public final class ProcessFiles {
  static final double CLOCK_TICKS_PER_SECOND = 100;
  private static final int USER_TIME_FIELD = 11;
  private static final int SYSTEM_TIME_FIELD = 12;
  private static final String SOCKET_PREFIX = "socket:[";

  /** A process's number of file descriptors, and the inodes of those that are sockets. */
  public record Descriptors(int count, Set<Long> socketInodes) {}

  private ProcessFiles() {}

  public static double readCpuSeconds(long pid) throws IOException {
    String stat = Files.readString(getPath(pid, "stat"));
    // The command name, in parentheses, may contain spaces.
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long ticks =
        Long.parseLong(fields[USER_TIME_FIELD]) + Long.parseLong(fields[SYSTEM_TIME_FIELD]);
    return (double) ticks / CLOCK_TICKS_PER_SECOND;
  }

  public static long readRssBytes(long pid) throws IOException {
    return Long.parseLong(readField(pid, "status", "VmRSS").replace(" kB", "")) * 1024;
  }

  /** Returns the bytes sent to block devices, or 0 if the kernel does not account for them. */
  public static long readDiskBytes(long pid) {
    try {
      return Long.parseLong(readField(pid, "io", "write_bytes"));
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns the CPUs that the process may run on, such as {@code 0-3,8}. */
  public static String readAllowedCpus(long pid) throws IOException {
    return readField(pid, "status", "Cpus_allowed_list");
  }

  public static Descriptors readDescriptors(long pid) throws IOException {
    int count = 0;
    Set<Long> socketInodes = new HashSet<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(getPath(pid, "fd"))) {
      for (Path entry : entries) {
        count++;
        String target = readLinkOrEmpty(entry);
        if (target.startsWith(SOCKET_PREFIX)) {
          socketInodes.add(Long.parseLong(target, SOCKET_PREFIX.length(), target.length() - 1, 10));
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list the descriptors of process " + pid, e);
    }
    return new Descriptors(count, socketInodes);
  }

  /** Returns whether the process is running, readable, and has the socket {@code inode} open. */
  public static boolean ownsSocket(long pid, long inode) {
    try {
      return readDescriptors(pid).socketInodes().contains(inode);
    } catch (IOException e) {
      return false;
    }
  }

  private static String readLinkOrEmpty(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException e) {
      return "";
    }
  }

  private static String readField(long pid, String fileName, String fieldName) throws IOException {
    for (String line : Files.readAllLines(getPath(pid, fileName))) {
      if (line.startsWith(fieldName + ":")) {
        return line.substring(fieldName.length() + 1).strip();
      }
    }
    throw new IOException(getPath(pid, fileName) + " has no field " + fieldName);
  }

  private static Path getPath(long pid, String fileName) {
    return Path.of("/proc", Long.toString(pid), fileName);
  }
}
