package io.tandemlog.bench.resources;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A row of the kernel's TCP table. Hosts are in the table's hexadecimal notation. */
public record TcpSocket(
    long inode,
    boolean isListening,
    String localHost,
    int localPort,
    String remoteHost,
    int remotePort) {
  private static final String ESTABLISHED = "01";
  private static final String LISTENING = "0A";
  private static final String IPV4_MAPPED_PREFIX = "0000000000000000FFFF0000";
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");
  private static final int LOCAL_FIELD = 1;
  private static final int REMOTE_FIELD = 2;
  private static final int STATE_FIELD = 3;
  private static final int INODE_FIELD = 9;

  /** Returns the established and the listening sockets of this network namespace. */
  public static List<TcpSocket> readTable() {
    List<TcpSocket> sockets = new ArrayList<>();
    for (Path file : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      try {
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
          String[] fields = WHITESPACE.split(line.strip(), INODE_FIELD + 2);
          if (fields[STATE_FIELD].equals(ESTABLISHED) || fields[STATE_FIELD].equals(LISTENING)) {
            sockets.add(parseRow(fields));
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read " + file, e);
      }
    }
    return sockets;
  }

  private static TcpSocket parseRow(String[] fields) {
    String[] local = fields[LOCAL_FIELD].replace(IPV4_MAPPED_PREFIX, "").split(":", 2);
    String[] remote = fields[REMOTE_FIELD].replace(IPV4_MAPPED_PREFIX, "").split(":", 2);
    return new TcpSocket(
        Long.parseLong(fields[INODE_FIELD]),
        fields[STATE_FIELD].equals(LISTENING),
        local[0],
        Integer.parseInt(local[1], 16),
        remote[0],
        Integer.parseInt(remote[1], 16));
  }

  /** Like {@link #selectDialed}, without the connections of a process to itself. */
  static List<TcpSocket> selectDialedToOthers(List<TcpSocket> table, Set<Long> ownedInodes) {
    Set<String> localEnds =
        table.stream()
            .filter(socket -> ownedInodes.contains(socket.inode()))
            .map(socket -> socket.localHost() + ":" + socket.localPort())
            .collect(Collectors.toSet());
    return selectDialed(table, ownedInodes).stream()
        .filter(socket -> !localEnds.contains(socket.remoteHost() + ":" + socket.remotePort()))
        .toList();
  }

  /** Returns the connections among {@code ownedInodes} that their process dialed, not accepted. */
  static List<TcpSocket> selectDialed(List<TcpSocket> table, Set<Long> ownedInodes) {
    List<TcpSocket> owned =
        table.stream().filter(socket -> ownedInodes.contains(socket.inode())).toList();
    Set<Integer> listeningPorts =
        owned.stream()
            .filter(TcpSocket::isListening)
            .map(TcpSocket::localPort)
            .collect(Collectors.toSet());
    return owned.stream().filter(socket -> !listeningPorts.contains(socket.localPort())).toList();
  }
}
