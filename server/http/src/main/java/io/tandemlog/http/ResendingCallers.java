package io.tandemlog.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the callers that can resend a request by themselves although its connection to the
 * node is new. See {@code journal/bugs/http/http-callers-resend-commits.md}.
 */
final class ResendingCallers {
  /** {@code Java} and {@code Dalvik} are the product names of {@code HttpURLConnection}. */
  private static final Pattern PRODUCT =
      Pattern.compile(
          "(?:^| )(Wget2?|Java|Dalvik|okhttp|Python-httplib2)/", Pattern.CASE_INSENSITIVE);

  /** Other libraries name the Java version in a comment of their {@code User-Agent}. */
  private static final Pattern COMMENT = Pattern.compile("\\([^()]*\\)");

  private static final List<String> PROXY_HEADERS =
      List.of(
          "Via",
          "Forwarded",
          "X-Forwarded-For",
          "X-Forwarded-Host",
          "X-Forwarded-Proto",
          "X-Real-IP");

  private ResendingCallers() {}

  /** Returns why {@code request} may arrive twice, as the end of an error message, or null. */
  static @Nullable String findReason(HttpRequest request) {
    HttpHeaders headers = request.headers();
    Matcher product =
        PRODUCT.matcher(
            COMMENT.matcher(headers.get(HttpHeaderNames.USER_AGENT, "")).replaceAll(""));
    if (product.find()) {
      return "from User-Agent " + product.group(1) + ", which can resend a request by itself";
    } else if (headers.contains(HttpHeaderNames.ORIGIN) || headers.contains("Sec-Fetch-Site")) {
      return "from a browser, which can resend a request by itself";
    } else if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)
        || PROXY_HEADERS.stream().anyMatch(headers::contains)) {
      return "through a proxy or over HTTP/1.0, because a caller can resend a request by itself"
          + " on a reused connection to a proxy";
    }
    return null;
  }
}
