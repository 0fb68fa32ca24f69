package io.tandemlog.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Limits the number of decoded headers, each of which takes about 100 bytes however short it is.
 */
final class BoundedHeaders extends DefaultHttpHeaders {
  static final int MAX_COUNT = 200;
  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() == MAX_COUNT) {
      throw new TooLongHttpHeaderException("the header count exceeds " + MAX_COUNT);
    }
    return super.add(name, value);
  }
}
