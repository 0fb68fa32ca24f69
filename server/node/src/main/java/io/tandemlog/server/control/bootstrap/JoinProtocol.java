package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.ClusterView;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The administrative commands through which nodes find each other, and their shared fields. */
public final class JoinProtocol {
  /** A node without an id announces itself. The answer is its id, or where to ask next. */
  public static final String REGISTER = "join.register-v2";

  /** Asks which disk answers at an address, whether it is a member, and with which metadata. */
  public static final String IDENTIFY = "join.identify";

  /** An {@code init} that was forwarded to the node that decides it. */
  public static final String FORM = "join.form";

  /** Fetches the metadata without a session. */
  public static final String GET_METADATA = "join.metadata";

  /** A member gives its address and its metadata version to a node that was declared lost. */
  public static final String NOTIFY_LOST = "join.notify-lost";

  /** In the answer to {@link #NOTIFY_LOST}: whether the node still took itself for a member. */
  public static final String WAS_RUNNING = "was_running";

  public static final String START_ID = "start_id";
  public static final String CLUSTER_ID = "cluster_id";
  public static final String METADATA_VERSION = "metadata_version";
  public static final String IS_MEMBER = "member";
  public static final String NODE_ID = "node_id";
  private static final String ADDRESS = "address";

  static final String NEXT_ADDRESS = "next";
  static final String RETRY_MILLIS = "retry_ms";

  private static final String METADATA = "metadata";
  public static final int MAX_TEXT_LENGTH = 255;

  private static final Pattern ADDRESS_PATTERN = Pattern.compile("\\S+:([0-9]{1,5})");

  private JoinProtocol() {}

  public static JsonObject encodeNode(NodeDescription node) {
    return new JsonObject()
        .put("disk", node.diskId())
        .put(ADDRESS, node.address())
        .put("zone", node.zone());
  }

  public static NodeDescription decodeNode(JsonObject object) {
    return new NodeDescription(
        object.getLong("disk"), getAddress(object), getShortText(object, "zone"));
  }

  /**
   * Returns the cluster that the sender belongs to or may join, or {@link ClusterIdentity#NONE}.
   */
  public static ClusterIdentity getCluster(JsonObject object) {
    try {
      return object.get(CLUSTER_ID) == null
          ? ClusterIdentity.NONE
          : ClusterIdentity.parse(getShortText(object, CLUSTER_ID));
    } catch (IllegalArgumentException e) {
      throw CommandException.ofInvalid(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the node id in an answer to {@link #REGISTER}, or {@link ClusterView#NO_NODE}. */
  static int getAssignedId(JsonObject answer) {
    return answer.getInt(NODE_ID, ClusterView.NO_NODE, 1, Integer.MAX_VALUE);
  }

  private static String getAddress(JsonObject object) {
    String address = getShortText(object, ADDRESS);
    Matcher matcher = ADDRESS_PATTERN.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > 65_535) {
      throw CommandException.ofInvalid("\"address\" is " + address + ", expected HOST:PORT");
    }
    return address;
  }

  private static String getShortText(JsonObject object, String name) {
    String text = object.getString(name);
    if (text.length() > MAX_TEXT_LENGTH) {
      throw CommandException.ofInvalid(
          "\"%s\" has %d characters, the limit is %d"
              .formatted(name, text.length(), MAX_TEXT_LENGTH));
    }
    return text;
  }

  public static JsonObject putMetadata(JsonObject answer, ClusterMetadata metadata) {
    return answer.put(METADATA, Base64.getEncoder().encodeToString(metadata.encodeDelta(0)));
  }

  static ClusterMetadata decodeMetadata(JsonObject answer) {
    try {
      return ClusterMetadata.decode(Base64.getDecoder().decode(answer.getString(METADATA)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedFrameException e) {
      throw CommandException.ofInvalid("the metadata is malformed: " + e.getMessage());
    }
  }
}
