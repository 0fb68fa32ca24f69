package io.tandemlog.server.control.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AnnouncementTest {
  /** The field in which the build with data format 4 has a body with another layout. */
  private static final String RELEASED_FIELD = "announcement";

  @Test
  void releasedBuildFindsNoBody() {
    Announcement announcement =
        new Announcement(
            1, 2, 3, "a:7400", List.of("b:7400"), false, 4, 4, true, List.of(), Map.of(), Map.of());

    assertThat(announcement.encode().getNames()).doesNotContain(RELEASED_FIELD);
    assertThat(Announcement.decode(announcement.encode())).isEqualTo(announcement);
  }

  @Test
  void bodyOfTheReleasedBuildIsRefused() {
    JsonObject object =
        new JsonObject()
            .put(JoinProtocol.ADDRESS, "a:7400")
            .put(JoinProtocol.JOIN_ADDRESSES, List.of())
            .put(RELEASED_FIELD, Base64.getEncoder().encodeToString(new byte[64]));

    assertThatThrownBy(() -> Announcement.decode(object)).isInstanceOf(CommandException.class);
  }
}
