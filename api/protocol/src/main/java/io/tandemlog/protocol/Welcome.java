package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * A gateway's answer to a client's {@link Hello}.
 *
 * @param clusterId 0 if the node belongs to no cluster yet
 * @param addresses advertised addresses of other gateways
 */
public record Welcome(
    int version,
    long features,
    long clusterId,
    int nodeId,
    long clusterMicros,
    int commitWindowBytes,
    List<String> addresses,
    long clientId,
    long incarnationId) {

  /** The feature bit which says that the client should move to the first address. */
  public static final long ASSIGNS_GATEWAY = 1;

  /** Reads the body of a WELCOME frame. */
  public static Welcome read(ByteBuf body) {
    return new Welcome(
        Wire.readVarintAsInt(body),
        Wire.readVarint(body),
        Wire.readLong(body),
        Wire.readVarintAsInt(body),
        Wire.readLong(body),
        Wire.readVarintAsInt(body),
        readAddresses(body),
        Wire.readLong(body),
        Wire.readLong(body));
  }

  public ClusterIdentity getCluster() {
    return new ClusterIdentity(clusterId, incarnationId);
  }

  /** Writes the whole frame, with its length and type. */
  public void writeFrame(ByteBuf output) {
    int startIndex = Wire.beginFrame(output, FrameType.WELCOME);
    Wire.writeVarint(output, version);
    Wire.writeVarint(output, features);
    output.writeLong(clusterId);
    Wire.writeVarint(output, nodeId);
    output.writeLong(clusterMicros);
    Wire.writeVarint(output, commitWindowBytes);
    writeAddresses(output, addresses);
    output.writeLong(clientId).writeLong(incarnationId);
    Wire.endFrame(output, startIndex);
  }

  /** Reads the address list of WELCOME or GOAWAY. */
  public static List<String> readAddresses(ByteBuf body) {
    int addressCount = Wire.readLength(body);
    List<String> addresses = new ArrayList<>();
    for (int i = 0; i < addressCount; i++) {
      addresses.add(Wire.readString(body));
    }
    return addresses;
  }

  /** Writes the address list of WELCOME or GOAWAY. */
  public static void writeAddresses(ByteBuf output, List<String> addresses) {
    Wire.writeVarint(output, addresses.size());
    addresses.forEach(address -> Wire.writeString(output, address));
  }
}
