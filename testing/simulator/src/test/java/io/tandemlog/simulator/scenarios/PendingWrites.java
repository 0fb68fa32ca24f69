package io.tandemlog.simulator.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.StreamOverlay;

/** Creates pending writes without a cluster. */
final class PendingWrites {
  private PendingWrites() {}

  /** Adds a write of one record to the overlay of the stream "inbox". */
  static PendingWrite addWrite(PendingWrite.Parser parser, long clientId, long proposal) {
    return addWrite(parser, clientId, proposal, proposal);
  }

  static PendingWrite addWrite(
      PendingWrite.Parser parser, long clientId, long prepareMicros, long proposal) {
    PrepareHeader header = new PrepareHeader();
    header.clientId = clientId;
    header.writeCount = 1;
    ArrayWriter encoded = new ArrayWriter();
    header.writeHeader(encoded);
    Prepare.writeRouting(encoded, 0, 0, new int[0], 0);
    StreamWrite.writeStart(
        encoded, "inbox".getBytes(UTF_8), 0, 1, /* conditions= */ null, /* hasChecksums= */ false);
    encoded.writeVarint(10);
    Prepare prepare = new Prepare(new ArrayReader(encoded.getArray(), 0));
    PendingWrite write = parser.parseWrites(new TransactionId(clientId, 1), prepare)[0];
    StreamOverlay.addWrite(write, prepareMicros, proposal);
    return write;
  }
}
