/** Java clients that reach the gateway of their own process without a socket. */
@NullMarked
package io.tandemlog.http.bridge;

import org.jspecify.annotations.NullMarked;
