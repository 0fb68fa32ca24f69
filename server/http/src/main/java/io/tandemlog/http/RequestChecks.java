package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds a request's credential, and refuses requests that another site makes a browser send. */
final class RequestChecks {
  /** A browser cannot set a WebSocket's headers, so it offers its token as a subprotocol. */
  private static final String TOKEN_PROTOCOL_PREFIX = "tandem.token.";

  private static final String BEARER_PREFIX = "Bearer ";

  private RequestChecks() {}

  /** Prevents DNS rebinding, in which another site's name resolves to this node's address. */
  static void checkHost(HttpHeaders headers, HttpSettings settings) {
    for (String authority : headers.getAll(HttpHeaderNames.HOST)) {
      int portIndex = authority.lastIndexOf(':');
      String host =
          (portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority)
              .toLowerCase(Locale.ROOT);
      if (!NetUtil.isValidIpV4Address(host)
          && !NetUtil.isValidIpV6Address(host)
          && !host.equals("localhost")
          && !settings.allowedHosts().contains(host)) {
        throw new HttpError(
            ErrorCode.PERMISSION_DENIED, "host \"" + host + "\" is not in --http-allowed-hosts");
      }
    }
  }

  /** Returns the origin of an allowed cross-origin request, or null for a same-origin request. */
  static @Nullable String checkOrigin(HttpHeaders headers, HttpSettings settings) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin == null) {
      // A script or image element sends no Origin. A followed link is harmless: GET only reads.
      if (headers.get("sec-fetch-site", "").matches("(cross|same)-site")
          && !headers.contains("sec-fetch-dest", "document", false)) {
        throw new HttpError(
            ErrorCode.PERMISSION_DENIED, "a cross-site request needs an Origin header");
      }
      return null;
    }
    String host = headers.get(HttpHeaderNames.HOST, "");
    if (settings.allowedOrigins().contains(origin)) {
      return origin;
    } else if (origin.equalsIgnoreCase("http://" + host)
        || origin.equalsIgnoreCase("https://" + host)) {
      return null;
    }
    throw new HttpError(
        ErrorCode.PERMISSION_DENIED, "origin \"" + origin + "\" is not in --http-allowed-origins");
  }

  /** Returns the token or secret, or an empty string. An error never quotes it. */
  static String findCredential(HttpHeaders headers) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    if (authorization != null) {
      if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
        throw new HttpError(ErrorCode.UNAUTHENTICATED, "expected \"Authorization: Bearer TOKEN\"");
      }
      return decodeUtf8("Authorization", authorization.substring(BEARER_PREFIX.length()).strip());
    }
    for (String protocol :
        headers.get(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, "").split("\\s*,\\s*", -1)) {
      if (protocol.startsWith(TOKEN_PROTOCOL_PREFIX)) {
        try {
          return new String(
              Base64.getUrlDecoder().decode(protocol.substring(TOKEN_PROTOCOL_PREFIX.length())),
              UTF_8);
        } catch (IllegalArgumentException _) {
          throw new HttpError(
              ErrorCode.UNAUTHENTICATED, "expected base64url after " + TOKEN_PROTOCOL_PREFIX);
        }
      }
    }
    return "";
  }

  /** Decodes a header or query value, which the codec presents with one character for each byte. */
  static String decodeUtf8(String description, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
    if (!Utf8.isValid(bytes, 0, bytes.length)) {
      throw HttpError.ofInvalidRequest(description + " is not valid UTF-8");
    }
    return new String(bytes, UTF_8);
  }
}
