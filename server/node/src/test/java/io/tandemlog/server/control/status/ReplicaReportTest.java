package io.tandemlog.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.replication.api.RebuildState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaReportTest {
  @Test
  void encodingKeepsProofFloors() {
    Configuration configuration =
        new Configuration(List.of(1, 2, 3), List.of(4), Map.of(2, new EntryId(3, 70)));
    VoterState voter =
        new VoterState(
            new EntryId(3, 80),
            new EntryId(3, 90),
            true,
            new EntryId(2, 10),
            EntryLoss.OLD_DISK,
            4,
            List.of(2, 5));
    ReplicaReport report =
        new ReplicaReport(
            7,
            false,
            true,
            false,
            true,
            RebuildState.EXPORT_BLOCKED,
            new EntryId(2, 9),
            3,
            configuration,
            4,
            IntList.of(2),
            5,
            6,
            voter,
            8,
            true);
    ByteBuf encoded = Unpooled.buffer();

    report.write(encoded);

    assertThat(ReplicaReport.read(encoded)).isEqualTo(report);
  }
}
