package io.tandemlog.server.gateway.output;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.server.kernel.ClusterView;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A well-formed request that is invalid, not permitted or past a limit. It fails that request
 * alone.
 */
public final class InvalidRequestException extends Exception {
  private static final long serialVersionUID = 1;

  private final transient ErrorDetail error;

  public InvalidRequestException(ErrorDetail error) {
    super(error.message(), null, false, false);
    this.error = error;
  }

  public InvalidRequestException(String message) {
    this(ErrorDetail.of(ErrorCode.INVALID_REQUEST, message));
  }

  public static void throwIfPresent(@Nullable ErrorDetail error) throws InvalidRequestException {
    if (error != null) {
      throw new InvalidRequestException(error);
    }
  }

  public static void checkLimit(String quantity, long actualValue, long limit)
      throws InvalidRequestException {
    if (actualValue > limit) {
      throw new InvalidRequestException(ErrorDetail.ofLimit(quantity, actualValue, limit));
    }
  }

  /** Reads the rest of a request, and refuses a required field that is not in {@code knownTags}. */
  public static TaggedFields readTaggedFields(ByteBuf body, Set<Integer> knownTags)
      throws InvalidRequestException {
    TaggedFields fields = TaggedFields.read(body);
    throwIfPresent(fields.checkRequiredTags(knownTags));
    return fields;
  }

  /** Refuses a commit, a trim or a delete at a gateway that accepts no writes. */
  public static void throwIfRefusingWrites(ClusterView cluster) throws InvalidRequestException {
    if (!cluster.isAcceptingWrites()) {
      String message =
          "node " + cluster.getLocalNodeId() + " is cut off from the cluster or stopping";
      throw new InvalidRequestException(
          new ErrorDetail(ErrorCode.UNAVAILABLE, message, "", "", -1));
    }
  }

  public ErrorDetail getError() {
    return error;
  }
}
