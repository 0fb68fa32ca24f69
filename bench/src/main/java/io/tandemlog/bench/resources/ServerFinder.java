package io.tandemlog.bench.resources;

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
    return listeners.stream()
        .flatMap(
            socket ->
                serversByInode.computeIfAbsent(socket.inode(), _ -> findOwner(socket)).stream())
        .distinct()
        .toList();
  }

  private static List<ServerProcess> findOwner(TcpSocket listener) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().command().orElse("").endsWith("/java"))
        .filter(process -> ProcessFiles.ownsSocket(process.pid(), listener.inode()))
        .limit(1)
        .map(process -> new ServerProcess(process.pid(), listener.localPort(), null))
        .toList();
  }
}
