package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.context.NodeServices;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The addresses that a node without sessions calls in turn, starting with its join list. */
final class ContactQueue {
  /** The limit on the addresses beyond the join list. */
  private static final int MAX_ADDED_COUNT = 64;

  private final int maxAddressCount;
  private final Set<String> knownAddresses = new HashSet<>();
  private final Queue<String> idleAddresses = new ArrayDeque<>();

  ContactQueue(NodeServices services) {
    maxAddressCount = services.joinAddresses().size() + MAX_ADDED_COUNT;
    knownAddresses.add(services.self().address());
    services.joinAddresses().forEach(this::addAddress);
  }

  void addAddress(String address) {
    if (knownAddresses.size() < maxAddressCount && knownAddresses.add(address)) {
      idleAddresses.add(address);
    }
  }

  /** Returns the next address, which is reserved until {@link #returnAddress}, or null. */
  @Nullable String takeAddress() {
    return idleAddresses.poll();
  }

  void returnAddress(String address) {
    idleAddresses.add(address);
  }
}
