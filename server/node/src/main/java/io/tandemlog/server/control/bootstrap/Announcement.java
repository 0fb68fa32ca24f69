package io.tandemlog.server.control.bootstrap;

import static io.tandemlog.server.control.bootstrap.JoinProtocol.JOIN_ADDRESSES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.session.PeerHandshake;
import io.tandemlog.server.session.PeerRules;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a member says of itself in the request and the answer of {@link JoinProtocol#SEARCH}.
 *
 * @param isTargetNew in a request, whether the called address is one that the sender's join list
 *     did not have when the sender was last part of a majority
 * @param incarnationId {@link PeerRules#NO_INCARNATION} while it waits at a new address
 * @param storedIncarnationId the incarnation whose data its disk holds
 * @param hasMajority whether it and the nodes that it has sessions with are over half the members
 * @param lostIds the nodes that a {@code recover} command named while it waited
 * @param disks what it knows of its own disk and of others, by node id
 * @param addresses in an answer, the addresses of its peers and callers, by node id. The caller's
 *     id is present only if the sender has a session with that id.
 */
record Announcement(
    long clusterId,
    int nodeId,
    long startId,
    String address,
    List<String> joinAddresses,
    boolean isTargetNew,
    long incarnationId,
    long storedIncarnationId,
    boolean hasMajority,
    List<Integer> lostIds,
    Map<Integer, KnownDisk> disks,
    Map<Integer, String> addresses) {

  /** No handshake precedes the call, so this name keeps other releases from parsing the body. */
  private static final String BODY = "announcement_" + PeerHandshake.MESSAGE_VERSION;

  /** A disk's history, which is complete for the starts up to {@code startCount}. */
  record KnownDisk(long startCount, AddressHistory history) {
    static KnownDisk read(ByteBuf input) {
      return new KnownDisk(Wire.readVarint(input), AddressHistory.read(input));
    }

    void write(ByteBuf output) {
      Wire.writeVarint(output, startCount);
      history.write(output);
    }

    boolean conflictsWith(KnownDisk other) {
      return history.differsAt(Math.min(startCount, other.startCount), other.history);
    }
  }

  boolean hasSameStoredIncarnation(Announcement other) {
    return clusterId == other.clusterId && storedIncarnationId == other.storedIncarnationId;
  }

  boolean isWaiting() {
    return incarnationId == PeerRules.NO_INCARNATION;
  }

  /**
   * Returns whether the join lists say that the sender of this request belongs with {@code target}.
   * An old entry of the sender's list does not, because a copy may have taken over that address.
   */
  boolean isDirectedTo(Announcement target) {
    return isTargetNew
        || (hasSameStoredIncarnation(target) && !target.isWaiting())
        || target.joinAddresses.contains(address)
        || (isWaiting() && Set.copyOf(joinAddresses).equals(Set.copyOf(target.joinAddresses)));
  }

  /**
   * Returns whether the two nodes are of different clusters, or know different copies of a disk.
   * Copies that one incarnation has accepted are no conflict within it, because proof decides which
   * of them counts.
   */
  boolean conflictsWith(Announcement other) {
    if (hasSameStoredIncarnation(other)) {
      return isNewCopyKnownTo(other) || other.isNewCopyKnownTo(this);
    }
    return clusterId != other.clusterId
        || disks.entrySet().stream()
            .anyMatch(
                entry -> {
                  KnownDisk otherDisk = other.disks.get(entry.getKey());
                  return otherDisk != null && otherDisk.conflictsWith(entry.getValue());
                });
  }

  /** Returns whether this node waits, and {@code witness} has seen its disk continue elsewhere. */
  private boolean isNewCopyKnownTo(Announcement witness) {
    KnownDisk own = disks.get(nodeId);
    KnownDisk seen = witness.disks.get(nodeId);
    return isWaiting()
        && own != null
        && seen != null
        && own.conflictsWith(seen)
        && !own.history.differsAt(own.history.changeIds().lastKey() - 1, seen.history);
  }

  /** Throws a {@link CommandException} if {@code object} is not a member's announcement. */
  static Announcement decode(JsonObject object) {
    try {
      ByteBuf input = Unpooled.wrappedBuffer(Base64.getDecoder().decode(object.getString(BODY)));
      return readBody(input, JoinProtocol.getAddress(object), object.getStrings(JOIN_ADDRESSES));
    } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedFrameException e) {
      throw CommandException.ofInvalid("the announcement is malformed: " + e.getMessage());
    }
  }

  JsonObject encode() {
    ByteBuf output = Unpooled.buffer();
    writeBody(output);
    return new JsonObject()
        .put(JoinProtocol.ADDRESS, address)
        .put(JOIN_ADDRESSES, joinAddresses)
        .put(BODY, Base64.getEncoder().encodeToString(ByteBufUtil.getBytes(output)));
  }

  static Announcement read(ByteBuf input) {
    return readBody(input, Wire.readString(input), readAddresses(input));
  }

  void write(ByteBuf output) {
    Wire.writeString(output, address);
    writeAddresses(output, joinAddresses);
    writeBody(output);
  }

  static List<String> readAddresses(ByteBuf input) {
    List<String> addresses = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      addresses.add(Wire.readString(input));
    }
    return addresses;
  }

  static void writeAddresses(ByteBuf output, List<String> addresses) {
    Wire.writeVarint(output, addresses.size());
    addresses.forEach(address -> Wire.writeString(output, address));
  }

  private static Announcement readBody(ByteBuf input, String address, List<String> joinAddresses) {
    return new Announcement(
        input.readLong(),
        input.readInt(),
        input.readLong(),
        address,
        joinAddresses,
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        input.readBoolean(),
        NodeIds.read(input),
        NodeMaps.read(input, KnownDisk::read),
        NodeMaps.read(input, Wire::readString));
  }

  private void writeBody(ByteBuf output) {
    output.writeLong(clusterId).writeInt(nodeId).writeLong(startId).writeBoolean(isTargetNew);
    output.writeLong(incarnationId).writeLong(storedIncarnationId).writeBoolean(hasMajority);
    NodeIds.write(output, lostIds);
    NodeMaps.write(output, disks, KnownDisk::write);
    NodeMaps.write(output, addresses, (text, buffer) -> Wire.writeString(buffer, text));
  }
}
