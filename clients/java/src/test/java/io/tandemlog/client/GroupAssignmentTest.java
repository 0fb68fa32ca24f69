package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The vectors that the Python client's test_consumer_groups.py also reads. */
class GroupAssignmentTest {
  private static final JsonNode VECTORS =
      JsonMapper.shared().readTree(Path.of("../../api/protocol/test-vectors/groups.json"));

  @Test
  void slotsAndScoresMatchTheVectors() {
    for (JsonNode vector : VECTORS.required("slots")) {
      assertThat(GroupAssignment.getSlot(vector.get("stream").asString()))
          .isEqualTo(vector.get("slot").asInt());
    }
    for (JsonNode vector : VECTORS.required("scores")) {
      assertThat(
              GroupAssignment.computeScore(
                  vector.get("host_id").asLong(), vector.get("slot").asInt()))
          .isEqualTo(vector.get("score").asLong());
    }
  }

  @Test
  void assignmentMatchesTheVectors() {
    JsonNode hosts = VECTORS.required("assignment");
    Set<Long> hostIds =
        hosts.valueStream().map(host -> host.get("host_id").asLong()).collect(Collectors.toSet());
    for (JsonNode host : hosts) {
      BitSet slots = GroupAssignment.listAssignedSlots(host.get("host_id").asLong(), hostIds);
      assertThat(slots.cardinality()).isEqualTo(host.get("slot_count").asInt());
      assertThat(slots.stream().limit(5).boxed().toList())
          .isEqualTo(host.get("first_slots").valueStream().map(JsonNode::asInt).toList());
    }
  }
}
