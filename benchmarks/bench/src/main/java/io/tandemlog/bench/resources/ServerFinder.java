package io.tandemlog.bench.resources;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Finds the processes that listen on given ports of this machine, also after their restart. */
public final class ServerFinder implements Supplier<List<ServerProcess>> {
  private final Set<Integer> ports;
  private final Map<Long, List<ServerProcess>> serversByInode = new HashMap<>();

  public ServerFinder(Collection<Integer> ports) {
    this.ports = Set.copyOf(ports);
  }

  @Override
  public synchronized List<ServerProcess> get() {
    List<TcpSocket> listeners =
        TcpSocket.readTable().stream()
            .filter(socket -> socket.isListening() && ports.contains(socket.localPort()))
            .toList();
    serversByInode.keySet().retainAll(listeners.stream().map(TcpSocket::inode).toList());
    if (!listeners.stream().allMatch(socket -> serversByInode.containsKey(socket.inode()))) {
      findOwners(listeners);
    }
    return serversByInode.values().stream().flatMap(List::stream).distinct().toList();
  }

  /** Reads each process's descriptors once, because 200 nodes have 40,000 sockets. */
  private void findOwners(List<TcpSocket> listeners) {
    listeners.forEach(socket -> serversByInode.put(socket.inode(), List.of()));
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      Set<Long> inodes = readSocketInodes(process);
      for (TcpSocket socket : listeners) {
        if (inodes.contains(socket.inode())) {
          serversByInode.put(
              socket.inode(), List.of(new ServerProcess(process.pid(), socket.localPort(), null)));
        }
      }
    }
  }

  private static Set<Long> readSocketInodes(ProcessHandle process) {
    try {
      return process.info().command().orElse("").endsWith("/java")
          ? ProcessFiles.readDescriptors(process.pid()).socketInodes()
          : Set.of();
    } catch (IOException e) {
      return Set.of(); // The process has ended.
    }
  }
}
