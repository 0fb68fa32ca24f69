package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslHandler;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.http.bridge.Quota;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Many follows over one WebSocket. Each message to the caller is a JSON array of events. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FollowSocket extends FollowEvents {
  private static final int MIN_MESSAGE_LIMIT_BYTES = 2 << 20;

  private final Channel channel;
  private final TandemClient client;
  private final Quota quota;
  private final BatchedOutput output;
  private final Map<String, OpenFollow> follows = new HashMap<>();
  private final NavigableMap<String, PrefixEvents> prefixFollows = new TreeMap<>();
  private long messageCount;

  /** A follow, and the number of the message that opened it. */
  private record OpenFollow(Follow follow, long messageNumber) {}

  private FollowSocket(HttpCall call) {
    super(call);
    channel = call.channel;
    client = call.getClient();
    quota = call.services.follows();
    output = new BatchedOutput(call, events -> new TextWebSocketFrame(events.writeByte(']')));
  }

  static void start(HttpCall call) {
    FollowSocket socket = new FollowSocket(call);
    int maxMessageBytes = socket.getMaxMessageBytes();
    WebSockets.acceptHandshake(call, WebSockets.createBufferingDecoder(maxMessageBytes));
    SocketInputMeter.install(call, socket::endResponse);
    call.channel
        .pipeline()
        .addLast(new WebSocketFrameAggregator(maxMessageBytes), socket.new FrameHandler());
    socket.startEvents();
  }

  @Override
  public void onError(String stream, TandemException error) {
    OpenFollow failed = follows.get(stream);
    List<String> endedStreams = List.of(stream);
    // The token's other connections share its limit, so only the gateway can enforce that.
    if (failed != null
        && error.getCode() == ErrorCode.LIMIT_EXCEEDED
        && failed.follow.getHistory() == null) {
      endedStreams =
          follows.entrySet().stream()
              .filter(entry -> entry.getValue().messageNumber == failed.messageNumber)
              .map(Map.Entry::getKey)
              .toList();
    }
    for (String endedStream : endedStreams) {
      closeFollow(endedStream);
      super.onError(endedStream, error);
    }
  }

  @Override
  void writeEvent(String type, Consumer<JsonGenerator> fieldWriter) {
    if (!isStopped()) {
      output.writeItem(
          events -> {
            events.writeByte(events.isReadable() ? ',' : '[');
            JsonOutput.writeObject(
                events, json -> fieldWriter.accept(json.writeStringProperty("type", type)));
          });
    }
  }

  @Override
  Follow getFollow(String stream) {
    return requireNonNull(findFollow(stream));
  }

  private @Nullable Follow findFollow(String stream) {
    OpenFollow open = follows.get(stream);
    if (open != null) {
      return open.follow;
    }
    PrefixEvents prefixFollow = findPrefixFollow(stream);
    return prefixFollow == null ? null : prefixFollow.findFollow(stream);
  }

  /** No followed prefix starts with another, so only the greatest one up to the name can match. */
  private @Nullable PrefixEvents findPrefixFollow(String name) {
    Map.Entry<String, PrefixEvents> entry = prefixFollows.floorEntry(name);
    return entry != null && name.startsWith(entry.getKey()) ? entry.getValue() : null;
  }

  @Override
  void writeKeepalive() {
    channel.writeAndFlush(new PingWebSocketFrame());
  }

  @Override
  void endResponse(HttpError reason) {
    writeEvent("closed", reason::writeFields);
    closeSocket(
        reason.getCode().isRetryable()
            ? WebSocketCloseStatus.TRY_AGAIN_LATER
            : WebSocketCloseStatus.POLICY_VIOLATION);
  }

  private int getMaxMessageBytes() {
    return Math.max(MIN_MESSAGE_LIMIT_BYTES, call.services.settings().getMaxBodyBytes());
  }

  private void closeSocket(WebSocketCloseStatus status) {
    if (isStopped()) {
      return;
    }
    stopEvents();
    output.flush();
    // A close with unread input resets the connection, which can discard the last events.
    channel.pipeline().addFirst(new InputDiscarder());
    channel.writeAndFlush(new CloseWebSocketFrame(status)).addListener(_ -> shutdownOutput());
    call.restartTimeout();
  }

  /** The channel closes when the caller has also ended its output. */
  private void shutdownOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    channel.config().setAutoRead(true);
    channel
        .eventLoop()
        .schedule(() -> channel.close(), WebSockets.CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void handleMessage(Parameters message) {
    String type = message.getString("type", "");
    if (message.hasValue("prefix") && type.equals("follow")) {
      openPrefixFollow(
          message.checkNames("type", "prefix", "from", "offsets", "credit", "headers_only"));
      return;
    } else if (message.hasValue("prefix") && type.equals("unfollow")) {
      closePrefixFollow(message.checkNames("type", "prefix").getString("prefix", ""));
      return;
    }
    switch (type) {
      case "follow" ->
          openFollows(
              message.checkNames("type", "streams", "from", "offsets", "credit", "headers_only"));
      case "credit" -> grantCredit(message.checkNames("type", "streams", "credit"));
      case "unfollow" -> {
        List<String> streams = message.checkNames("type", "streams").getStreams();
        streams.forEach(this::checkOutsidePrefixes);
        for (String stream : streams) {
          closeFollow(stream);
          writeEvent("unfollowed", json -> json.writeStringProperty("stream", stream));
        }
      }
      default ->
          throw HttpError.ofInvalidRequest(
              "type is \"" + type + "\"; expected follow, credit or unfollow");
    }
  }

  /** Opens all follows of {@code message}, or none. */
  private void openFollows(Parameters message) {
    FollowOptions options = createOptions(message.getStart(), message);
    Map<String, Position> starts = message.getOffsets();
    if (message.hasValue("streams") || !message.hasValue("offsets")) {
      message.getStreams().forEach(stream -> starts.putIfAbsent(stream, options.start()));
    }
    for (String stream : starts.keySet()) {
      if (follows.containsKey(stream)) {
        throw HttpError.ofInvalidRequest("stream \"" + stream + "\" is already followed");
      }
      checkOutsidePrefixes(stream);
    }
    ErrorDetail refusal = findRefusal(starts.keySet());
    if (refusal != null) {
      HttpError error = new HttpError(refusal);
      for (String stream : starts.keySet()) {
        writeEvent("ended", json -> error.writeFields(json.writeStringProperty("stream", stream)));
      }
      return;
    }
    if (!quota.tryAcquire(starts.size())) {
      throw new HttpError(quota.createError());
    }
    long messageNumber = ++messageCount;
    starts.forEach(
        (stream, start) -> {
          var streamOptions =
              new FollowOptions(start, options.isHeadersOnly(), options.initialDemand());
          follows.put(
              stream, new OpenFollow(client.follow(stream, streamOptions, this), messageNumber));
        });
  }

  private void openPrefixFollow(Parameters message) {
    String prefix = message.getString("prefix", "");
    checkOutsidePrefixes(prefix);
    Stream.concat(prefixFollows.keySet().stream(), follows.keySet().stream())
        .filter(name -> name.startsWith(prefix))
        .findAny()
        .ifPresent(
            name -> {
              throw HttpError.ofInvalidRequest(
                  "prefix \"%s\" covers \"%s\", which is already followed".formatted(prefix, name));
            });
    PrefixEvents events =
        new PrefixEvents(
            prefix, this, error -> requireNonNull(prefixFollows.remove(prefix)).writeEnded(error));
    prefixFollows.put(prefix, events);
    try {
      events.open(message);
    } catch (HttpError e) {
      prefixFollows.remove(prefix);
      throw e;
    }
  }

  private void closePrefixFollow(String prefix) {
    PrefixEvents events = prefixFollows.remove(prefix);
    if (events != null) {
      events.close();
    }
    writeEvent("unfollowed", json -> json.writeStringProperty("prefix", prefix));
  }

  private void checkOutsidePrefixes(String name) {
    PrefixEvents events = findPrefixFollow(name);
    if (events != null) {
      throw HttpError.ofInvalidRequest(
          "\"%s\" belongs to the followed prefix \"%s\"".formatted(name, events.prefix));
    }
  }

  /** Returns the error with which the gateway would refuse one of {@code streams}, or null. */
  private @Nullable ErrorDetail findRefusal(Set<String> streams) {
    String credential = RequestChecks.findCredential(call.request.headers());
    Access access =
        call.services.server().getNode().getAuthenticator().authenticate(credential, false);
    if (access == null) {
      // The gateway closes the connection of a token that it no longer knows.
      return null;
    }
    for (String stream : streams) {
      if (!UTF_8.newEncoder().canEncode(stream)) {
        return ErrorDetail.of(ErrorCode.INVALID_REQUEST, "a stream name has an unpaired surrogate");
      }
      byte[] name = stream.getBytes(UTF_8);
      ErrorDetail error = Names.checkStreamName(name);
      error = error == null ? access.checkStream(Right.READ, name) : error;
      if (error != null) {
        return error;
      }
    }
    return access.checkFollowCount((long) follows.size() + streams.size());
  }

  private void grantCredit(Parameters message) {
    long recordCount =
        Parameters.parseLong("credit", message.getString("credit", ""), 0, Long.MAX_VALUE);
    for (String stream : message.getStreams()) {
      // The follow may have ended while this message was in transit.
      Follow follow = findFollow(stream);
      if (follow != null) {
        follow.request(recordCount);
      }
    }
  }

  private void closeFollow(String stream) {
    OpenFollow open = follows.remove(stream);
    if (open != null) {
      open.follow.close();
      quota.release(1);
    }
  }

  private static final class InputDiscarder extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {}
  }

  private final class FrameHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
      if (isStopped()) {
        return;
      }
      switch (frame) {
        case CloseWebSocketFrame _ -> closeSocket(WebSocketCloseStatus.NORMAL_CLOSURE);
        case PingWebSocketFrame _ ->
            channel.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
        case PongWebSocketFrame _ -> {}
        default -> {
          try {
            output.writeReplies(() -> handleMessage(Parameters.fromJson(frame.content())));
          } catch (HttpError e) {
            writeEvent("error", e::writeFields);
          }
        }
      }
      // Messages cause events, so no more are read while the caller does not read.
      channel.config().setAutoRead(channel.isWritable() || isStopped());
    }

    /** Only a message stops the reading, because a backlog fills the output before each poll. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (channel.isWritable()) {
        channel.config().setAutoRead(true);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      quota.release(follows.size());
      follows.clear();
      prefixFollows.values().forEach(PrefixEvents::close);
      prefixFollows.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      WebSocketCloseStatus status =
          cause instanceof CorruptedWebSocketFrameException violation
              ? violation.closeStatus()
              : null;
      if (cause instanceof io.netty.handler.codec.TooLongFrameException
          || WebSocketCloseStatus.MESSAGE_TOO_BIG.equals(status)) {
        String message = "a message exceeds the limit of " + getMaxMessageBytes() + " bytes";
        writeEvent("closed", new HttpError(ErrorCode.LIMIT_EXCEEDED, message)::writeFields);
        closeSocket(WebSocketCloseStatus.MESSAGE_TOO_BIG);
      } else if (status != null) {
        closeSocket(status);
      } else {
        HttpConnection.closeAfterFailure(channel, cause);
      }
    }
  }
}
