package io.tandemlog.server.control.routing;

import io.tandemlog.protocol.NodeAddresses;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws the addresses that this node offers. Samples differ by node, so that clients spread. */
public final class AddressSampler {
  private static final int MAX_ADDRESSES = 32;

  private final RandomGenerator random;

  /**
   * The address at which each member was last usable. A record's address is not offered, because in
   * a copy of a cluster it leads to the original.
   */
  private Map<Integer, String> addressesByNode = Map.of();

  private Sample population = new Sample(NodeAddresses.NONE, Map.of());

  /** The offered {@code addresses}, and all the gateways from which they were drawn. */
  public record Sample(NodeAddresses addresses, Map<Integer, String> gatewaysByNode) {}

  public AddressSampler(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Returns a new sample, or null if the previous one is current.
   *
   * @param usableAddressFinder returns the address of a node that serves clients now, or null
   * @param isPreferred whether clients should prefer the usable node with that id
   */
  public @Nullable Sample updateSample(
      Collection<NodeRecord> nodes,
      Function<NodeRecord, @Nullable String> usableAddressFinder,
      IntPredicate isPreferred) {
    Map<Integer, String> gateways = new LinkedHashMap<>();
    Map<Integer, String> members = new LinkedHashMap<>();
    boolean isComplete = true;
    for (NodeRecord node : nodes) {
      if (node.state().isExpectedUp() && node.state() != NodeState.REMOVING) {
        String address = usableAddressFinder.apply(node);
        if (address == null) {
          address = addressesByNode.get(node.id());
        } else if (isPreferred.test(node.id())) {
          gateways.put(node.id(), address);
        }
        if (address == null) {
          isComplete = false;
        } else {
          members.put(node.id(), address);
        }
      }
    }
    addressesByNode = members;
    NodeAddresses all =
        new NodeAddresses(
            List.copyOf(gateways.values()), List.copyOf(members.values()), isComplete);
    Sample current = new Sample(all, gateways);
    if (current.equals(population)) {
      return null;
    }
    population = current;
    return new Sample(
        new NodeAddresses(drawSample(all.gateways()), drawSample(all.members()), isComplete),
        gateways);
  }

  private List<String> drawSample(List<String> addresses) {
    List<String> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(shuffled.size(), MAX_ADDRESSES)));
  }
}
