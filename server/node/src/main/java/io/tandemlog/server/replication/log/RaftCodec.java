package io.tandemlog.server.replication.log;

import static io.tandemlog.protocol.Wire.readVarint;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryHashes;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.HardState;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.raft.RaftLog.ConfigurationEntry;
import io.tandemlog.raft.RaftMessage;
import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.raft.RaftMessage.AppendAccepted;
import io.tandemlog.raft.RaftMessage.AppendRejected;
import io.tandemlog.raft.RaftMessage.Heartbeat;
import io.tandemlog.raft.RaftMessage.HeartbeatResponse;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.raft.RaftMessage.Resignation;
import io.tandemlog.raft.RaftMessage.TimeoutNow;
import io.tandemlog.raft.RaftMessage.VoteRequest;
import io.tandemlog.raft.RaftMessage.VoteResponse;
import io.tandemlog.raft.ReplicaProof;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Encodes Raft's messages and values for the wire and the disk. */
public final class RaftCodec {
  private static final int APPEND = 0;
  private static final int APPEND_ACCEPTED = 1;
  private static final int APPEND_REJECTED = 2;
  private static final int HEARTBEAT = 3;
  private static final int HEARTBEAT_RESPONSE = 4;
  private static final int VOTE_REQUEST = 5;
  private static final int VOTE_RESPONSE = 6;
  private static final int TIMEOUT_NOW = 7;
  private static final int RESIGNATION = 8;
  private static final int LEADER_QUERY = 9;
  private static final int PROOF_GRANT = 10;
  private static final int FORK_REPORT = 11;
  private static final int REBUILD_REQUEST = 12;

  /**
   * Starts a configuration with proof floors. One without them starts with its number of voters.
   */
  private static final int HAS_PROOF_FLOORS = 127;

  /** In the order of their values on the wire. */
  private static final List<EntryLoss> ENTRY_LOSSES =
      List.of(
          EntryLoss.NONE,
          EntryLoss.DAMAGE,
          EntryLoss.EMPTY_LOG,
          EntryLoss.OLD_DISK,
          EntryLoss.LOST_WRITES,
          EntryLoss.OLD_CONFIGURATION,
          EntryLoss.SKIPPED_DAMAGE);

  private RaftCodec() {}

  public static void writeMessage(ByteBuf output, RaftMessage message) {
    Wire.writeVarint(output, message.term());
    switch (message) {
      case Append append -> {
        writeFields(output, APPEND, append.probeSequence());
        writeDigest(output, append.previousEntry());
        Wire.writeVarint(output, append.commitIndex());
      }
      case AppendAccepted accepted -> {
        writeFields(output, APPEND_ACCEPTED, accepted.probeSequence());
        writeDigest(output, accepted.matchEntry());
        writeReplicaProof(output, accepted.claim());
      }
      case AppendRejected rejected -> {
        writeFields(
            output,
            APPEND_REJECTED,
            rejected.probeSequence(),
            rejected.hint().term(),
            rejected.hint().index());
        writeDigest(output, rejected.fixedEntry());
      }
      case RaftMessage.ForkReport report ->
          writeDigest(output.writeByte(FORK_REPORT), report.fixedEntry());
      case RaftMessage.RebuildRequest request -> {
        writeDigest(output.writeByte(REBUILD_REQUEST), request.entry());
        writeEntryId(output, request.possibleMatch());
      }
      case Heartbeat heartbeat ->
          writeFields(output, HEARTBEAT, heartbeat.round(), heartbeat.commitIndex());
      case HeartbeatResponse response -> {
        writeFields(output, HEARTBEAT_RESPONSE, response.round());
        writeReplicaProof(output, response.claim());
        writeDigest(output, response.fixedEntry());
      }
      case RaftMessage.ProofGrant grant ->
          output.writeByte(PROOF_GRANT).writeLong(grant.startId()).writeLong(grant.index());
      case VoteRequest request -> {
        writeEntryId(
            output.writeByte(VOTE_REQUEST).writeBoolean(request.isPreVote()), request.lastEntry());
        output.writeLong(request.startId());
      }
      case VoteResponse response -> {
        writeReplicaProof(
            output
                .writeByte(VOTE_RESPONSE)
                .writeBoolean(response.isPreVote())
                .writeBoolean(response.isGranted())
                .writeByte(encodeLoss(response.loss()))
                .writeLong(response.candidateStartId()),
            response.claim());
        writeDigest(output, response.committedEntry());
        writeDigest(output, response.lastEntry());
      }
      case TimeoutNow _ -> output.writeByte(TIMEOUT_NOW);
      case Resignation _ -> output.writeByte(RESIGNATION);
      case LeaderQuery _ -> output.writeByte(LEADER_QUERY);
    }
  }

  /** Reads a message. The entries of an append remain in {@code input}. */
  public static RaftMessage readMessage(ByteBuf input) {
    long term = readVarint(input);
    int kind = input.readUnsignedByte();
    return switch (kind) {
      case APPEND -> new Append(term, readVarint(input), readDigest(input), readVarint(input));
      case APPEND_ACCEPTED ->
          new AppendAccepted(term, readVarint(input), readDigest(input), readReplicaProof(input));
      case APPEND_REJECTED ->
          new AppendRejected(term, readVarint(input), readEntryId(input), readDigest(input));
      case FORK_REPORT -> new RaftMessage.ForkReport(term, readDigest(input));
      case REBUILD_REQUEST ->
          new RaftMessage.RebuildRequest(term, readDigest(input), readEntryId(input));
      case HEARTBEAT -> new Heartbeat(term, readVarint(input), readVarint(input));
      case HEARTBEAT_RESPONSE ->
          new HeartbeatResponse(
              term, readVarint(input), readReplicaProof(input), readDigest(input));
      case PROOF_GRANT -> new RaftMessage.ProofGrant(term, input.readLong(), input.readLong());
      case VOTE_REQUEST ->
          new VoteRequest(term, input.readBoolean(), readEntryId(input), input.readLong());
      case VOTE_RESPONSE ->
          new VoteResponse(
              term,
              input.readBoolean(),
              input.readBoolean(),
              readLoss(input),
              input.readLong(),
              readReplicaProof(input),
              readDigest(input),
              readDigest(input));
      case TIMEOUT_NOW -> new TimeoutNow(term);
      case RESIGNATION -> new Resignation(term);
      case LEADER_QUERY -> new LeaderQuery(term);
      default -> throw new MalformedFrameException("unknown Raft message kind " + kind);
    };
  }

  /** Writes a one-byte tag and then each field as a varint. */
  public static void writeFields(ByteBuf output, int tag, long... fields) {
    output.writeByte(tag);
    for (long field : fields) {
      Wire.writeVarint(output, field);
    }
  }

  public static int encodeLoss(EntryLoss loss) {
    return ENTRY_LOSSES.indexOf(loss);
  }

  public static EntryLoss readLoss(ByteBuf input) {
    return ENTRY_LOSSES.get(input.readUnsignedByte());
  }

  public static void writeEntryId(ByteBuf output, EntryId id) {
    Wire.writeVarint(output, id.term());
    Wire.writeVarint(output, id.index());
  }

  public static EntryId readEntryId(ByteBuf input) {
    return new EntryId(readVarint(input), readVarint(input));
  }

  /** Returns the CRC-32C of the readable bytes of {@code parts}. */
  public static int computeChecksum(ByteBuf... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteBuf part : parts) {
      for (ByteBuffer buffer : part.nioBuffers()) {
        checksum.update(buffer);
      }
    }
    return (int) checksum.getValue();
  }

  public static void writeDigest(ByteBuf output, EntryDigest digest) {
    Wire.writeVarint(output, digest.term());
    Wire.writeVarint(output, digest.index());
    Wire.writeVarint(output, digest.hash() - EntryDigest.UNKNOWN_HASH);
  }

  public static EntryDigest readDigest(ByteBuf input) {
    return new EntryDigest(
        readVarint(input), readVarint(input), readVarint(input) + EntryDigest.UNKNOWN_HASH);
  }

  public static void writeHashes(ByteBuf output, EntryHashes hashes) {
    Wire.writeVarint(output, hashes.getCount());
    for (int offset = 0; offset < hashes.getCount(); offset++) {
      output.writeInt((int) hashes.getHash(offset));
    }
  }

  public static EntryHashes readHashes(ByteBuf input) {
    EntryHashes hashes = new EntryHashes();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      hashes.addHash(input.readUnsignedInt());
    }
    return hashes;
  }

  public static void writeHardState(ByteBuf output, HardState state) {
    Wire.writeVarint(output, state.term());
    Wire.writeVarint(output, state.votedFor());
    writeEntryId(output, state.voteFloor());
  }

  public static HardState readHardState(ByteBuf input) {
    return new HardState(readVarint(input), Wire.readVarintAsInt(input), readEntryId(input));
  }

  public static void writeConfiguration(ByteBuf output, Configuration configuration) {
    if (!configuration.proofFloors().isEmpty()) {
      writeList(
          output.writeByte(HAS_PROOF_FLOORS),
          List.copyOf(configuration.proofFloors().entrySet()),
          floor -> {
            Wire.writeVarint(output, floor.getKey());
            writeEntryId(output, floor.getValue());
          });
    }
    writeList(output, configuration.voters(), id -> Wire.writeVarint(output, id));
    writeList(output, configuration.learners(), id -> Wire.writeVarint(output, id));
  }

  public static Configuration readConfiguration(ByteBuf input) {
    Map<Integer, EntryId> floors = new TreeMap<>();
    if (input.getByte(input.readerIndex()) == HAS_PROOF_FLOORS) {
      for (int count = Wire.readLength(input.skipBytes(1)); count > 0; count--) {
        floors.put(Wire.readVarintAsInt(input), readEntryId(input));
      }
    }
    return new Configuration(
        readList(input, Wire::readVarintAsInt), readList(input, Wire::readVarintAsInt), floors);
  }

  private static void writeReplicaProof(ByteBuf output, ReplicaProof claim) {
    writeEntryId(output.writeLong(claim.startId()), claim.proof());
  }

  private static ReplicaProof readReplicaProof(ByteBuf input) {
    return new ReplicaProof(input.readLong(), readEntryId(input));
  }

  /** Omits the hashes, which earlier data formats lack. */
  public static void writeLogImage(ByteBuf output, RaftLog.Image image) {
    writeEntryId(output, image.base());
    Wire.writeVarint(output, image.lastIndex());
    writeList(output, image.termStarts(), id -> writeEntryId(output, id));
    writeList(
        output,
        image.configurations(),
        entry -> {
          Wire.writeVarint(output, entry.index());
          writeConfiguration(output, entry.configuration());
        });
  }

  public static RaftLog.Image readLogImage(ByteBuf input) {
    return new RaftLog.Image(
        readEntryId(input),
        readVarint(input),
        readList(input, RaftCodec::readEntryId),
        readList(input, _ -> new ConfigurationEntry(readVarint(input), readConfiguration(input))),
        new EntryHashes());
  }

  private static <T> void writeList(ByteBuf output, List<T> values, Consumer<T> writer) {
    Wire.writeVarint(output, values.size());
    values.forEach(writer);
  }

  private static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
    List<T> values = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      values.add(reader.apply(input));
    }
    return values;
  }
}
