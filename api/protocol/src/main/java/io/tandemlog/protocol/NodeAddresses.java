package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The body of an ADDRESSES frame: the nodes to which a client can move.
 *
 * @param gateways the nodes that probably serve clients now
 * @param members the nodes that the sender has reached since its start, even if it does not now
 * @param isComplete whether {@code members} was drawn from all members of the cluster
 */
public record NodeAddresses(List<String> gateways, List<String> members, boolean isComplete) {
  public static final NodeAddresses NONE = new NodeAddresses(List.of(), List.of(), false);

  public static NodeAddresses read(ByteBuf body) {
    return new NodeAddresses(
        Welcome.readAddresses(body), Welcome.readAddresses(body), Wire.readBoolean(body));
  }

  public void write(ByteBuf output) {
    Welcome.writeAddresses(output, gateways);
    Welcome.writeAddresses(output, members);
    output.writeBoolean(isComplete);
  }
}
